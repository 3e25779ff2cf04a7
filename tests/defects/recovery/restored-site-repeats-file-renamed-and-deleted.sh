#!/bin/bash
# Harm: broken promise
# Needs: a backup of a busy site, and a cut link
# Story: As restored-site-repeats-renamed-file, but the drawing is deleted after its rename. The repeat brings it back under its first name. Breaks P20.
# Cause: see journal/bugs/restored-site-repeats-file-renamed-and-deleted.md.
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
must rm "$B/keel.dwg"
settle
control || must lab cut bergen
must lab roll-back bergen backup
must lab start bergen
is_committed() { on bergen-1 status "$B/hull.dwg" | grep -q committed; }
control || within 30 is_committed
must lab heal
settle
settle
[ ! -e "$S/hull.dwg" ] || shows "the deleted drawing is back as hull.dwg"
holds
