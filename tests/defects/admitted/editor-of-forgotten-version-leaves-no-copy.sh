#!/bin/bash
# Harm: lost data
# Needs: a drawing that is open for longer than the retention
# Story: Two sites save a drawing at once. An editor at the site whose version became the copy loads the other's. A third site edits and deletes that,
#   so the name passes to the version that the editor never saw, and the retention passes.
#   The editor's save replaces it with no copy. docs/conflicts.md admits it. Breaks P4.
. "$(dirname "$0")/../lib.sh"

sites bergen oslo skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
control || must on bergen-1 retention 0s --yes
must save "$B/hull.dwg" first
must lab settle
must lab cut skarv
must save "$B/hull.dwg" bergen
must within 30 grep -q bergen "$(mnt oslo-1)/hull.dwg"
must lab cut oslo
must save "$S/hull.dwg" skarv
must lab heal skarv
must within 60 grep -q bergen "$S/hull.dwg"
program editor
must does editor "open('$S/hull.dwg').read()"
must save "$(mnt oslo-1)/hull.dwg" oslo
sleep 3
must rm "$(mnt oslo-1)/hull.dwg"
must lab heal
settle
must grep -q skarv "$S/hull.dwg"
control || forget bergen oslo skarv
settle

does editor "with open('$S/hull.dwg', 'w') as file: file.write('edited'); file.flush(); os.fsync(file.fileno())" || holds "the save was refused"
settle
grep -qs skarv "$S"/hull* || shows "skarv's version, which the editor never saw, is in no file"
holds
