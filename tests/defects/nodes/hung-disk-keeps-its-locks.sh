#!/bin/bash
# Harm: hang
# Needs: one fault
# Story: A program holds a lock on a node whose disk then hangs. The node can apply nothing, so the program can neither work nor unlock, yet the node
#   is listed as a sound `follower` and the lock is never released. docs/site.md says that three nodes carry on without any one.
# Cause: As in leader-with-hung-disk.sh: only a write that returns an error counted.
# Remedy: Count a node whose disk hangs as one whose disk is full.
. "$(dirname "$0")/../lib.sh"

up <<X
[[site]]
name = "bergen"
nodes = 3
disk_mib = 256
X
leader=$(lab leader bergen) || untried "no leader"
[ "$leader" = bergen-2 ] && sick=bergen-3 || sick=bergen-2
disk=$HAWSER_LAB/nodes/$sick/disk
must save "$(mnt "$leader")/hull" drawn
program holder
must does holder "import fcntl; file = open('$(mnt $sick)/hull', 'r+'); fcntl.flock(file, fcntl.LOCK_EX)"

trap 'fsfreeze -u "$disk" 2>/dev/null; finish' EXIT
# Thaws it even if this script is killed.
setsid sh -c 'while kill -0 $1; do sleep 1; done; fsfreeze -u "$0"' "$disk" $$ >/dev/null 2>&1 </dev/null &
if control; then must does holder "file.close()"; else must fsfreeze -f "$disk"; fi

must save "$(mnt "$leader")/keel" drawn
within 60 flock -n "$(mnt "$leader")/hull" true ||
    shows "after 60 s the lock is still held; roles: $(on "$leader" node list | awk '{printf "%s ", $3}')"
holds
