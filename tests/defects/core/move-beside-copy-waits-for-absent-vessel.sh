#!/bin/bash
# Harm: wrong answer
# Promise: P10 (no missing name, and only bytes that were written to that file), P33 (sites keep sharing while another is away).
# Needs: one fault
# Story: Two offices and a vessel have all edited draft.dwg. The vessel's entry arrives, and its link goes before its bytes do. Both offices show the drawing
#   and one conflict copy. bergen moves the drawing over hull.dwg and saves that. At oslo `hawser wait --site bergen` times out, and while the vessel is away
#   there is no hull.dwg, and its new save shows as draft.dwg.
# Cause: crates/tree/src/shown/record.rs, by reading. The move pins the copy. `departure` is None for a pin, so `has_left_regardless` is false for the copy's face,
#   the place counts as awaited, and `hold_back` keeps the moved drawing there too. The delete of hull.dwg is not held back.
# Remedy: a pin that comes with a move or delete which has left regardless has done so too.
. "$(dirname "$0")/../lib.sh"

up < <(topology_of bergen oslo skarv; echo 'link = { rate_mbit = 2, round_trip_ms = 100 }')
B=$(mnt bergen-1) O=$(mnt oslo-1) S=$(mnt skarv-1)
must save "$B/draft.dwg" "first draft"; must save "$B/hull.dwg" "old hull"
settle; must lab cut skarv; must lab cut oslo
must save "$B/draft.dwg" "bergen's draft"
# In the control there is no copy yet.
control || must save "$O/draft.dwg" "oslo's draft"
must dd if=/dev/urandom of="$S/draft.dwg" bs=1M count=40 conv=fsync
sleep 3; must lab heal
heard() { on "$1" status --json | grep -q '"incoming_files": 1'; }
must within 70 heard bergen-1; must within 70 heard oslo-1
must lab cut skarv
must on bergen-1 wait --site oslo --timeout 80; must on oslo-1 wait --site bergen --timeout 80

must mv "$B/draft.dwg" "$B/hull.dwg"
sleep 3; must save "$B/hull.dwg" "new hull"
on oslo-1 wait --site bergen --timeout 20; waited=$?
within 10 grep -q "new hull" "$O/hull.dwg" && [ $waited = 0 ] && holds
for site in "$B" "$O"; do echo "${site##*/}:"; (cd "$site" && grep -r . .); done
shows "the wait for bergen exited with $waited, and oslo's hull.dwg gives: $(cat "$O/hull.dwg" 2>&1)"
