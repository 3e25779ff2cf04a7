#!/bin/bash
# Harm: lost data
# Needs: two faults
# Story: As in removing-a-silent-node-drops-history, but the full node then gives up a file that root has deleted. That was taken to explain
#   Alice's missing version too, and the node with its only copy was removed without a word.
# Cause: crates/site/src/bytes/last_copies.rs noted when a disk had given up history, and not which.
. "$(dirname "$0")/../lib.sh"

up <<END
[[site]]
name = "bergen"
nodes = 3
disk_mib = 256
END
must chmod 777 "$(mnt bergen-1)"
must dd if=/dev/urandom of="$(mnt bergen-3)/scrap" bs=100k count=1 iflag=fullblock conv=fsync
scrap=$(find "$(data bergen-3)/content/packs" -name '*.pack')
must fallocate -l $(($(df -B1 --output=avail "$(data bergen-3)" | tail -n 1) - (24 << 20))) "$(data bergen-3)/../filler"
must as 7001 dd if=/dev/urandom of="$(mnt bergen-1)/hull.dwg" bs=1M count=30 iflag=fullblock conv=fsync; must on bergen-1 wait
must as 7001 truncate -s 0 "$(mnt bergen-1)/hull.dwg"; must on bergen-1 wait
# After a restart the shortage is a new one, which began after Alice's change.
must lab stop bergen-3; must lab start bergen-3
must rm "$(mnt bergen-1)/scrap"; must on bergen-1 wait
must within 60 test ! -e "$scrap"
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
