#!/bin/bash
# Harm: broken promise
# Needs: a backup of a busy site, and a cut link
# Story: A vessel's disk is copied just after a drawing was saved, and the office then gets that save. The vessel is restored from the copy while
#   it is cut off, and the drawing is saved again there. The earlier version comes back beside it as a conflict, though nobody else touched it. Breaks P20.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
# An open file stays a draft for as long as the backup takes.
program editor
must does editor "f = os.open('$S/hull.dwg', os.O_WRONLY | os.O_CREAT); os.write(f, b'first'); os.close(os.dup(f))"
must lab snapshot skarv backup
must does editor "os.close(f)"
settle
must lab cut skarv
must lab roll-back skarv backup; must lab start skarv
! control || { must lab heal; settle; }
must grep -q first "$S/hull.dwg"
must save "$S/hull.dwg" second
must lab heal
settle
is_one() { [ "$(ls "$B")" = hull.dwg ] && grep -q second "$B/hull.dwg"; }
within 60 is_one || shows "one site saved twice, and the fleet has: $(cd "$B" && grep . ./* | xargs -d '\n')"
holds
