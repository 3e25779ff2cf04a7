#!/bin/bash
# Harm: lost data
# Needs: an unusual order of steps
# Story: An editor loads draft.dwg, renames it to final.dwg, and starts a new draft.dwg. Somebody at bergen moves another file over final.dwg. That arrives,
#   and the editor saves final.dwg. Bergen's file is replaced with no copy. Breaks P4.
# Cause: crates/fs/src/editors/mod.rs, `filled`: the first steps are those of a save that keeps a backup, and a backup is replaced unread as a matter of course.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/draft.dwg" first
must save "$B/working.dwg" "work of bergen"
settle
program editor
must does editor "open('$S/draft.dwg').read(); os.rename('$S/draft.dwg', '$S/final.dwg')"
settle
control || must does editor "with open('$S/draft.dwg', 'w') as file: file.write('another drawing')"
must mv "$B/working.dwg" "$B/final.dwg"
settle
must does editor "with open('$S/final.dwg', 'w') as file: file.write('work of the editor')"
settle
grep -rq "work of bergen" "$B" || shows "bergen's work was replaced unseen, with no copy: $(ls "$B" | xargs)"
holds
