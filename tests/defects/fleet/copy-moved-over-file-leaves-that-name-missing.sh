#!/bin/bash
# Regression: yes, of 55b0efd5, at level 4. Before it issued.dwg was right, and hull.dwg was the name that went missing.
# Harm: wrong answer
# Promise: P10 (no missing name); conflicts.md ("a file that another is moved over also stays until that one's bytes have arrived").
# Needs: two edits at once, and a site that gets the bytes before another does
# Story: Tromso and Oslo both edit hull.dwg. Tromso's large version keeps the name, and Oslo's is the copy. Oslo has both, and moves the copy over issued.dwg.
#   Bergen has the bytes of both the old and the new issued.dwg. But it has no such name until Tromso's hull.dwg has landed.
#   In the control Oslo copies it over issued.dwg.
# Cause: by reading. `Action::Holds` makes `hold_back` (crates/tree/src/shown/record.rs) keep the moved file at hull.dwg. That is for one object,
#   so the same entry's delete of the file that it replaced shows at once.
. "$(dirname "$0")/../lib.sh"

up < <(topology_of bergen; echo 'link = { rate_mbit = 2, round_trip_ms = 100 }'; topology_of oslo tromso)
B=$(mnt bergen-1) O=$(mnt oslo-1) R=$(mnt tromso-1)
must save "$B/hull.dwg" first; must save "$B/issued.dwg" "old issue"
settle; must lab cut oslo
must save "$O/hull.dwg" "by oslo"
must dd if=/dev/urandom of="$R/hull.dwg" bs=1M count=30 conv=fsync
heard() { on bergen-1 status --json | grep -q '"incoming_files": 1'; }
must within 30 heard
must lab heal
must within 60 cmp "$R/hull.dwg" "$O/hull.dwg"
must within 30 grep -rq "by oslo" "$B"
if control; then must cp "$O"/*conflict* "$O/issued.dwg"; else must mv "$O"/*conflict* "$O/issued.dwg"; fi
sleep 3; must mkdir "$O/end"; must within 30 test -d "$B/end"
must grep -q "by oslo" "$O/issued.dwg"
within 10 test -e "$B/issued.dwg" || shows "issued.dwg was only replaced, and bergen has only: $(cd "$B" && echo *)"
holds
