#!/bin/bash
# Harm: lost data
# Needs: three faults
# Story: A vessel trusts its disks. Only nodes 1 and 3 have a save. Then the power fails, node 1 stays off, and node 3 gets an old disk: once file by file,
#   which it must notice, and once in a way that leaves no trace, which the administrator announces with `hawser node restored`. Each time nodes 2 and 3 must wait
#   for node 1, and then show the save. In the end the promise is taken back, and they must wait even with their own disks.
# Cause: None. It guards the exception that journal/blackout.md makes to the restart rule.
. "$(dirname "$0")/../lib.sh"

sites skarv:3
follows() { [ "$(on skarv-1 node list | grep -cE 'leader|follower')" = 3 ]; }
confirms() { on skarv-1 node trust-disks "$1" >"$T/said" && grep -qi "^$1:" "$T/said" && ! grep -q "Not confirmed" "$T/said"; }

for how in copied announced withdrawn; do
    must within 90 follows
    must within 60 confirms "$([ $how = withdrawn ] && echo off || echo on)"
    must lab snapshot skarv-3 old
    must lab kill skarv-2
    must save "$(mnt skarv-1)/$how" "$how"
    must lab kill skarv
    [ $how = withdrawn ] || must lab roll-back skarv-3 old
    if [ $how = announced ]; then
        # A snapshot of the whole disk keeps the inodes. Without this file the node is as blind to the copy.
        must rm "$(data skarv-3)/content/place"
        must on skarv-3 node restored
    fi
    beside lab start skarv-2 >/dev/null 2>&1
    beside lab start skarv-3 >/dev/null 2>&1
    must within 60 on skarv-2 node list
    must within 60 on skarv-3 node list
    ON_S=5 within 12 on skarv-2 status && shows "$how: two nodes serve without the third"
    must lab start skarv-1
    wait "${STARTED[@]: -2}"
    for node in skarv-{1,2,3}; do
        [ "$(timeout 60 cat "$(mnt "$node")/$how")" = $how ] || shows "$how: $node lacks the save"
    done
done
holds
