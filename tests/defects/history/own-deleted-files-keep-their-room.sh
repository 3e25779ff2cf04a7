#!/bin/bash
# Harm: none, but a disk that stays full
# Needs: ordinary use
# Story: Carol writes a large file and deletes it while there is room, so it is in the history. Her next one needs that room: on the
#   node where she writes, on its neighbours, and at the other site. She must get it, and Alice's earlier version must stay.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/users.bash"

up <<END
[[site]]
name = "bergen"
nodes = 3
disk_mib = 256
link = { rate_mbit = 400, round_trip_ms = 10 }
[[site]]
name = "singapore"
disk_mib = 256
link = { rate_mbit = 400, round_trip_ms = 10 }
END
users
for run in 1 2 3; do
    writes "$carol" "run-$run" 110 || shows "run $run found no room"
    lab settle || shows "run $run does not reach the other site"
    must as "$carol" rm "$B/all/run-$run"; settle
done
must lab cut singapore
for node in bergen-1 singapore-1; do is_kept "$node" || shows "$node has lost Alice's version"; done
holds
