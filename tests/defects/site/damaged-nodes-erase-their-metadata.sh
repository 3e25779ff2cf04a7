#!/bin/bash
# Harm: lost data
# Promise: P99.
# Needs: several faults
# Story: The metadata of all three nodes is damaged at once, as by the storage that they share. Each counts on the others, and erases its own
#   before any has answered. Once the damage has been put right, the files must be there.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-1)
# Enough for the site log to have dropped its beginning.
for file in $(seq 250); do head -c 100000 /dev/urandom >"$A/sounding-$file" || untried "cannot save"; done
must cp "$A/sounding-1" "$T/first"
must on bergen-1 wait
for node in bergen-{1,2,3}; do must within 60 test ! -e "$(data "$node")/log/000000000001.log"; done
must lab stop bergen

servers=()
for node in bergen-{1,2,3}; do
    must cp "$(data "$node")/rows/current" "$T/$node"
    echo >>"$(data "$node")/rows/current"
    launch "$node"; servers+=($!)
done
for node in bergen-{1,2,3}; do must within 90 grep -q 'cannot yet be sure' "$(log "$node")"; done
kill "${servers[@]}"; wait "${servers[@]}"
for node in bergen-{1,2,3}; do
    grep -qraF sounding-1 "$(data "$node")/rows" || shows "$node has erased its metadata, which no other node had"
    must cp "$T/$node" "$(data "$node")/rows/current"
    launch "$node"
done
lists_all() { [ "$(on bergen-1 node list | grep -c catching-up)" = 3 ]; }
must within 90 lists_all
must on bergen-1 recover --yes
timeout 90 cmp "$T/first" "$A/sounding-1" || shows "the files have not come back"
holds
