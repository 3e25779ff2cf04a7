#!/bin/bash
# Harm: lost data
# Needs: a restart that loses the end of the node's table of editors, as a full disk or a kill can
# Story: An editor's save becomes a conflict copy. The editor loads the version that has the name, and its node restarts and forgets that.
#   The editor's next save, which was made from the other version, then replaces the copy. From the audit's seed 223. Breaks P4.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/hull.dwg" "as built"
settle
program cad
must lab cut skarv
must does cad "open('$S/hull.dwg').read()
def save(text):
    with open('$S/hull.dwg', 'w') as file: file.write(text); file.flush(); os.fsync(file.fileno())
save('three weeks of work at sea')"
must save "$B/hull.dwg" "edited ashore"
must lab heal
settle
must grep -q ashore "$S/hull.dwg"

table=$(grep -lsaF "$S" /run/hawser-editors/* "$(data skarv-1)/editors" | head -n 1)
must cp "$table" "$T/table"
must does cad "open('$S/hull.dwg').read()"
must lab stop skarv
control || must cp "$T/table" "$table"
must lab start skarv
must within 60 does cad "save('edited ashore, and then on board')"
settle
grep -qs "at sea" "$S"/* || shows "the editor's first save, which its second was not made from, is in no file"
holds
