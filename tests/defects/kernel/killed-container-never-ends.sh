#!/bin/bash
# Harm: a hang
# Needs: one crash
# Story: A node has a mount namespace to itself, as in a container, and all of its processes are killed. The node is the last of them. It never ends,
#   since the kernel has it unmount the tree as it dies, and waits for the tree's server to agree.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node
beside unshare --mount "$HAWSER" serve --data "$D" --mount "$M" >"$T/log" 2>&1
node=$!
must within 60 "$HAWSER" status --data "$D"
IFS=: read -r major minor < <(awk -v at="$M" '$5 == at { print $3 }' "/proc/$node/mountinfo")
has_died() { ! grep -qsE '^State:\s+[^ZX]' "/proc/$1"/task/*/status; }
has_watchdog() { pgrep -P "$node" -f hawser-watchdog; }
must within 60 has_watchdog
must kill -STOP "$node"
for child in $(pgrep -P "$node"); do
    must kill -9 "$child"
    must within 60 has_died "$child"
done
must kill -9 "$node"
within 30 has_died "$node" && holds
mkdir "$T/control" && mount -t fusectl none "$T/control" && echo 1 >"$T/control/$((major << 20 | minor))/abort" && umount "$T/control"
shows "the node does not end"
