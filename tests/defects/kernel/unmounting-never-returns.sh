#!/bin/bash
# Harm: a hang
# Needs: an administrator's command
# Story: An administrator unmounts the tree of a node that has served some calls. `umount` never returns, and the node runs on without its mount.
#   A node that is told to stop meets the same wait, and gives it up.
# Cause: the kernel waits for the server of a `fuseblk` mount to answer, and that waited for threads which stood by inside a request.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node
serves() {
    start_lone_node || untried "the node did not start"
    for n in $(seq 10); do must save "$M/note" "$n"; done
}
serves
beside umount --lazy "$M"
within 60 have_ended $! || shows "umount does not return"
within 60 have_ended "$NODE_PID" || shows "the node runs on without its mount"
grep -q "was unmounted" "$T/log" || shows "the node does not say why it has stopped"

serves
must kill "$NODE_PID"
wait "$NODE_PID" || shows "the node did not stop cleanly"
! grep -qF " $M " /proc/mounts || shows "the node has left its mount"
holds
