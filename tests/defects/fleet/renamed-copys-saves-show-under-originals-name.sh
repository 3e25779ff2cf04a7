#!/bin/bash
# Regression: yes, of 55b0efd5, at level 4. Before it tender.dwg was right, and hull.dwg was missing.
# Harm: wrong answer
# Promise: P10 (a read gives bytes that somebody wrote to that file; no missing name), P14 (committed: the primary has that version and its name).
# Needs: two edits at once, and a site that gets the bytes before another does
# Story: Tromso and Oslo both edit hull.dwg. Tromso's large version keeps the name. Oslo has both, renames its copy to tender.dwg, and later saves a new design
#   in that. Oslo is told that it is committed. But until Tromso's bytes have landed, the primary has no tender.dwg, and gives the tender for hull.dwg,
#   under which name nobody saved it. In the control Oslo makes tender.dwg with `cp`.
# Cause: by reading. `Action::Holds` makes `hold_back` (crates/tree/src/shown/record.rs) keep the renamed side at its old place, and `is_next` shows
#   each later version there too, though it was saved after the move.
. "$(dirname "$0")/../lib.sh"

up < <(topology_of bergen; echo 'link = { rate_mbit = 2, round_trip_ms = 100 }'; topology_of oslo tromso)
B=$(mnt bergen-1) O=$(mnt oslo-1) R=$(mnt tromso-1)
must save "$B/hull.dwg" first
settle; must lab cut oslo
must save "$O/hull.dwg" "by oslo"
must dd if=/dev/urandom of="$R/hull.dwg" bs=1M count=30 conv=fsync
heard() { on bergen-1 status --json | grep -q '"incoming_files": 1'; }
must within 30 heard
must lab heal
must within 60 cmp "$R/hull.dwg" "$O/hull.dwg"
must within 30 grep -rq "by oslo" "$B"
if control; then must cp "$O"/*conflict* "$O/tender.dwg"; else must mv "$O"/*conflict* "$O/tender.dwg"; fi
sleep 3; must mkdir "$O/end"; must within 30 test -d "$B/end"
must save "$O/tender.dwg" "the tender"
must within 30 grep -rq "the tender" "$B"
is_right() { grep -q "the tender" "$B/tender.dwg" && ! grep -q "the tender" "$B/hull.dwg"; }
within 10 is_right || shows "oslo says '$(on oslo-1 status "$O/tender.dwg" | head -n 1)', and bergen has only: $(cd "$B" && grep -r . | xargs)"
holds
