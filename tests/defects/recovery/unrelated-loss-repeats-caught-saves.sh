#!/bin/bash
# Harm: broken promise
# Needs: a backup of a busy site, and a lost disk
# Story: A vessel's disk is copied just after a deleted plan was restored, and while a new drawing is open. Both are saved again, and the office gets them.
#   The disk is then lost with a scan of which only word has left, and is restored from the copy. The old plan and the old drawing
#   stay as conflict copies at every site, although only the vessel has ever written them. Breaks P20.
# Cause: see journal/bugs/unrelated-loss-repeats-caught-saves.md.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
up <<TOML
[[site]]
name = "bergen"
[[site]]
name = "skarv"
link = { rate_mbit = 1, round_trip_ms = 50 }
TOML
S=$(mnt skarv-1) B=$(mnt bergen-1)
must save "$S/plan.dwg" old
settle
must rm "$S/plan.dwg"
settle
node=$(pgrep -f "serve --data $(data skarv-1) ") || untried "the node's process was not found"
program editor
must does editor "f = os.open('$S/hull.dwg', os.O_WRONLY | os.O_CREAT); os.close(os.dup(f)); os.write(f, b'old'); os.close(os.dup(f))"
# The node stops at once, since a new file is a draft for only a moment.
on skarv-1 restore "$S/plan.dwg" || untried "the plan was not restored"
kill -STOP "$node"
must lab snapshot skarv backup
must lab resume skarv
must does editor "os.close(f)"
settle
for name in plan.dwg hull.dwg; do must save "$S/$name" new; done
settle
if ! control; then
    # This takes the link over four minutes.
    must dd if=/dev/urandom of="$S/scan" bs=1M count=32 conv=fsync status=none
    is_incoming() { on bergen-1 status --json | grep -q '"incoming_bytes": [1-9]'; }
    must within 60 is_incoming
fi
must lab roll-back skarv backup
must lab start skarv
is_given_up() { on skarv-1 conflicts | grep -q scan; }
control || must within 90 is_given_up
settle
settle
for top in "$B" "$S"; do
    [ "$(cat "$top/plan.dwg" "$top/hull.dwg")" = $'new\nnew' ] || shows "the later saves do not have their names"
    [ "$(find "$top" -name '* (*' | wc -l)" = 0 ] || shows "copies have stayed: $(ls -m "$top")"
done
holds
