#!/bin/bash
# Harm: lost data
# Needs: two faults
# Story: One node of three is short of room, so a drawing that is soon saved over is on the other two. One of those is lost, and `hawser recover`
#   carries on from the full one. The third, which has the only copy of that version, is silent for a moment, and is removed without a word.
# Cause: crates/site/src/voters.rs, `remove_node`, looked only for the versions that are shown.
. "$(dirname "$0")/../lib.sh"

up <<END
[[site]]
name = "bergen"
nodes = 3
disk_mib = 256
END
must fallocate -l $(($(df -B1 --output=avail "$(data bergen-3)" | tail -n 1) - (24 << 20))) "$(data bergen-3)/../filler"
must dd if=/dev/urandom of="$(mnt bergen-1)/hull.dwg" bs=1M count=30 iflag=fullblock conv=fsync; must on bergen-1 wait
must truncate -s 0 "$(mnt bergen-1)/hull.dwg"; must on bergen-1 wait
# So that the full node has the longer log.
must lab kill bergen-2
must timeout -s KILL 60 mkdir "$(mnt bergen-1)/later"; must on bergen-1 wait
must lab kill bergen; must lab wipe bergen-1
launch bergen-2; launch bergen-3
lists() { on bergen-3 node list | grep -E "10.42.1.2:.*$1"; }
must within 60 lists catching-up
# It must not get its vote back before it is cut off, or the site would have no majority. It cannot while its log takes no entry.
must chattr -R +i "$(data bergen-2)/log"
must on bergen-3 recover --yes
must lab exec bergen-2 ip link set lan0 down
must within 60 lists down

on bergen-3 node remove 10.42.1.2:7400 2>"$T/said" && shows "the node with the only copy of a version was removed"
grep -q "1 old version" "$T/said" || shows "the removal failed for another reason: $(cat "$T/said")"
on bergen-3 node remove 10.42.1.2:7400 --lose-files || shows "a dead node cannot be removed"
holds
