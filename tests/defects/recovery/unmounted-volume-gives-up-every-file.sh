#!/bin/bash
# Harm: lost data
# Needs: one fault
# Story: A node keeps `content` on a volume of its own. One day it starts before that is mounted. The administrator mounts it, and starts the node again.
#   No byte was lost, but the files have been given up and deleted. Before, they gave EIO meanwhile, and were whole afterwards. P1.
# Cause: crates/node/src/home.rs, `is_copy`: the bare mount point has another inode number than the volume, so the node takes itself for a copy,
#   and crates/site/src/bytes/missing.rs gives up all that is shown.
. "$(dirname "$0")/../lib.sh"

init_lone_node
mkdir -p "$D/content" "$T/volume"; must cp -a "$D/content/." "$T/volume/"; find "$D/content" -mindepth 1 -delete
trap 'kill_lone_node; umount -l "$D/content" 2>/dev/null; finish' EXIT
stop() { kill "$NODE_PID"; wait "$NODE_PID"; NODE_PID=; }
must mount --bind "$T/volume" "$D/content"
must start_lone_node
head -c 500k /dev/urandom >"$T/hull"
must cp "$T/hull" "$M/hull.dwg"; must timeout 30 "$HAWSER" wait --data "$D"; stop

control || must umount "$D/content"
start_lone_node || holds "it refuses to start: $(tail -n 2 "$T/log")"
sleep 8; stop
control || must mount --bind "$T/volume" "$D/content"
must start_lone_node
within 10 cmp "$T/hull" "$M/hull.dwg" && holds
shows "$(cmp "$T/hull" "$M/hull.dwg" 2>&1); $("$HAWSER" conflicts --data "$D" | head -n 1)"
