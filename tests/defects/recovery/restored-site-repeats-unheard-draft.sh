#!/bin/bash
# Harm: broken promise
# Needs: a backup of a busy site, and a cut link
# Story: The primary's disk is copied just after a drawing was saved. The drawing is then deleted, and a vessel hears of both. The primary is
#   restored from the copy while it is cut off, stops waiting for word, and makes the save a second time. The drawing is back. Breaks P20.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
# An open file stays a draft for as long as the backup takes.
program editor
must does editor "f = os.open('$B/hull.dwg', os.O_WRONLY | os.O_CREAT); os.write(f, b'first'); os.close(os.dup(f))"
must lab snapshot bergen backup
must does editor "os.close(f)"
settle
must rm "$B/hull.dwg"
settle
control || must lab cut bergen
must lab roll-back bergen backup; must lab start bergen
is_committed() { on bergen-1 status "$B/hull.dwg" | grep -q committed; }
control || within 30 is_committed
must lab heal
settle; settle
[ -z "$(ls "$S")" ] || shows "the deleted drawing is back, as $(ls "$S")"
holds
