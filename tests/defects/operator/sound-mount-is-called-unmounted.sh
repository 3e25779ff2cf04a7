#!/bin/bash
# Harm: false alarm, which takes a sound node out of service
# Promise: monitoring.md: `/ready` gives 200 while the mount is usable. P146, P158.
# Needs: `--user`, and a mount point that is named by a link in a private directory
# Story: Root starts a node with --user, and names the mount point by a link in root's home. The tree is mounted, and takes saves. Yet `/ready` says "unmounted"
#   from the start, and the restart that the alarm advises changes nothing. In the control all may enter the link's directory.
#   A relative --mount gets the same alarm once the directory in which the node was started is moved.
# Cause: crates/node/src/alarms.rs, `own_fault`, follows the path as it was typed, anew each time and as the node's user. It should be resolved once, when mounting.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node
must mkdir -m 755 "$M" "$T/home"
must ln -s "$M" "$T/home/tree"
control || must chmod 700 "$T/home"
must chown -R nobody "$D"
port=$(free_port) M=$T/home/tree
start_lone_node --user nobody --http "$port"
must mountpoint -q "$T/mnt"
must save "$M/hull.dwg" x
said=$(curl -s -m 15 "127.0.0.1:$port/ready")
[ "$said" = ok ] || shows "the tree is mounted and takes saves, and /ready says '$said'"
holds
