#!/bin/bash
# Harm: wrong answer
# Needs: an administrator's command
# Story: A solver runs from the tree. Somebody at that site goes back to its earlier build with `hawser restore --version`. The running program
#   goes on in the other build's code, and crashes. `cp` over it is refused with ETXTBSY, and another site's version leaves it alone.
# Cause: `replace` in crates/node/src/restore/mod.rs saves into the same inode, and asks only about writers and programs' locks.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must cp /bin/ls "$B/solver"
settle
must cp /bin/sleep "$B/solver"
settle
beside "$B/solver" 5
running=$!
sleep 1
control || on bergen-1 restore "$B/solver" --version "$(on bergen-1 history "$B/solver" | awk '/^  /{id = $1} END {print id}')"
wait $running || shows "the running program ended with $?"
holds
