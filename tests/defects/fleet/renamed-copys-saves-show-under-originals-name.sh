#!/bin/bash
# Regression: yes, of 55b0efd5, at level 4. Before it tender.dwg was right, and hull.dwg was missing.
# Harm: wrong answer
# Promise: P10 (a read gives bytes that somebody wrote to that file; no missing name), P14 (committed: the primary has that version and its name).
# Needs: two edits at once, and a site that gets the bytes before another does
# Story: Tromso and Oslo both edit hull.dwg. Tromso's large version keeps the name. Oslo has both, renames its copy to tender.dwg, and later saves a new design
#   in that. Until Tromso's bytes had landed, the primary gave the tender for hull.dwg, under which name nobody saved it. Now the rename waits for the
#   hull.dwg that Oslo had, and the later save waits with it. In the control Oslo makes tender.dwg with `cp`, and nothing waits.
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
sleep 3; must mkdir "$O/last"; must within 30 test -d "$B/last"
must within 30 heard
listing() { (cd "$B" && grep -r . | xargs); }
is_right() { grep -q "the tender" "$B/tender.dwg" && ! grep -q "the tender" "$B/hull.dwg"; }
if control; then
    within 10 is_right || shows "bergen has only: $(listing)"
else
    [ "$(listing)" = "hull.dwg:by oslo" ] || shows "while tromso's bytes are on their way, bergen has: $(listing)"
    on bergen-1 status "$B/hull.dwg" | grep -q "not shown until the bytes of hull.dwg" || shows "bergen does not say what the rename waits for"
fi
must lab reshape bergen --rate-mbit 500 --round-trip-ms 5 --loss-percent 0
settle
if ! is_right || ! cmp "$R/hull.dwg" "$B/hull.dwg"; then shows "in the end bergen has: $(ls "$B")"; fi
holds
