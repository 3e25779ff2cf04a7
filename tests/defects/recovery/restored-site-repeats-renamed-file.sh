#!/bin/bash
# Harm: broken promise
# Needs: a backup of a busy site, and a cut link
# Story: The primary's disk is copied while a new drawing is open. The drawing is then closed and renamed, and a vessel hears of that. The primary is restored
#   from the copy while it is cut off, stops waiting for word, and saves the drawing a second time. It stays under both names. Breaks P20.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
program editor
must does editor "f = os.open('$B/hull.dwg', os.O_WRONLY | os.O_CREAT); os.write(f, b'first'); os.close(os.dup(f))"
must lab snapshot bergen backup
must does editor "os.close(f)"
settle
must mv "$B/hull.dwg" "$B/keel.dwg"
settle
control || must lab cut bergen
must lab roll-back bergen backup
must lab start bergen
is_committed() { on bergen-1 status "$B/hull.dwg" | grep -q committed; }
control || within 30 is_committed
must lab heal
settle
settle
[ ! -e "$S/hull.dwg" ] || shows "hull.dwg is back beside keel.dwg"
holds
