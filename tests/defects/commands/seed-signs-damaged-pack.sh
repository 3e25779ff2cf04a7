#!/bin/bash
# Harm: wrong answer
# Promise: P36 (seeds carry every file unchanged or say what they left out), P142 (a damaged seed is refused).
# Needs: one fault
# Story: A sector has gone bad at the primary, unnoticed. `hawser seed` says that it checks the seed, signs it and exits 0. `join --seed` takes it and exits 0.
#   The vessel sails, and cannot read the file.
# Cause: the seed's check (`require_bytes`) asks the index whether each blob is there, and the signed list has the hashes of the packs as they are.
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
head -c 1M /dev/urandom >"$T/chart"; must cp "$T/chart" "$M/chart"; must "$HAWSER" wait --data "$D"
# A node checks the end of its last pack when it starts, so the chart must lie further back.
must dd if=/dev/urandom of="$M/later" bs=1M count=150 conv=fsync; must "$HAWSER" wait --data "$D"
kill "$NODE_PID"; wait "$NODE_PID"
packs=("$D"/content/packs/*.pack)
control || must dd if=/dev/zero of="${packs[0]}" bs=4096 seek=100 count=1 conv=notrunc
beyond_parity "$D"
"$HAWSER" seed --data "$D" "$T/seed" || holds "the seed is refused"
must start_lone_node
token=$("$HAWSER" invite --data "$D" --site skarv 2>/dev/null) || untried "no token"
"$HAWSER" join --data "$T/skarv" --listen "127.0.0.1:$(free_port)" --token "$token" --seed "$T/seed" || holds "the join is refused"
kill_lone_node
D=$T/skarv; must start_lone_node
timeout 20 cmp "$T/chart" "$M/chart" || shows "seed and join exited 0, and the vessel cannot read the chart"
holds
