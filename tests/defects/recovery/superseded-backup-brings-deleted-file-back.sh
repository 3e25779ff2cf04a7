#!/bin/bash
# Harm: wrong answer
# Needs: a backup of a busy site, from before that site was reset
# Story: A vessel's disk is copied while a new drawing is open. The drawing is saved again, closed, and deleted, and the office hears of that. The vessel is reset, and later
#   restored from that copy. The office never had the bytes that the copy holds, so it asks for them, and the drawing is back. Breaks P20.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
program editor
must does editor "f = os.open('$S/hull.dwg', os.O_WRONLY | os.O_CREAT); os.close(os.dup(f)); os.write(f, b'first'); os.close(os.dup(f))"
must lab snapshot skarv backup
control || must does editor "os.write(f, b', and more')"
must does editor "os.close(f)"
settle
must rm "$S/hull.dwg"
settle
must lab stop skarv
must on skarv-1 reset
must lab start skarv
settle
must lab roll-back skarv backup; must lab start skarv
must within 60 grep -q "delivered what" "$(log skarv-1)"
must lab kill skarv
[ -z "$(ls "$B")" ] || shows "the deleted drawing is back at the office"
holds
