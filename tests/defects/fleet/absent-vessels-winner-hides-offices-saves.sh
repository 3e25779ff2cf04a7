#!/bin/bash
# Harm: a save does not arrive, and `wait` hangs
# Promise: P33 (sites keep sharing their work while any other is away).
# Needs: one cut
# Story: Programs on two nodes of a vessel overlap in a model. The vessel sails when the loser's bytes have crossed, but not the winner's. The offices go on
#   showing hull.model, and Oslo saves it. Bergen has the bytes, but shows them under no name for as long as the vessel is away, and
#   `hawser wait --site oslo` hangs. In the control the two programs take turns.
# Cause: a fix of old-conflict-copy-jumps-into-the-name, which was undone. The next one must pass this too.
# Remedy: keep back only the pin, and let other sites' changes through, as `has_left_regardless` does for a fork.
. "$(dirname "$0")/../lib.sh"

up < <(topology_of bergen oslo skarv:3; echo 'link = { rate_mbit = 2, round_trip_ms = 100 }')
B=$(mnt bergen-1) O=$(mnt oslo-1)
must dd if=/dev/urandom of="$O/hull.model" bs=50k count=1 conv=fsync
settle
program one; program two
must does one "f = open('$(mnt skarv-1)/hull.model', 'r+b', 0); f.write(b'rev 5' + os.urandom(20 << 20))"
control && must does one "f.close()"
must does two "f = open('$(mnt skarv-2)/hull.model', 'r+b', 0); f.write(b'rev 4'); os.close(os.dup(f.fileno()))"
must does one "f.close()"
must does two "f.close()"
heard() { on bergen-1 status --json | grep -q '"incoming_files": [1-9]'; }
must within 30 heard
sleep 4
must lab cut skarv

must save "$O/hull.model" "made in oslo"
said=$(on bergen-1 wait --site oslo --timeout 20 2>&1)
grep -rq "made in oslo" "$B" || shows "with both offices linked, bergen has oslo's save under no name. The wait said: ${said%%$'\n'*}"
holds
