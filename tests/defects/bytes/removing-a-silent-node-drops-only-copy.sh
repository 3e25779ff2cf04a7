#!/bin/bash
# Harm: lost data
# Needs: two faults
# Story: One node of three has a full disk, so a save is on the other two. One of those is lost, and `hawser recover` carries on from the full one.
#   The third, which has the only copy, is silent for some seconds, and is removed without a word.
# Cause: crates/site/src/voters.rs, `remove_node`: a node that was down was taken to have nothing that the others lack.
. "$(dirname "$0")/../lib.sh"

up <<END
[[site]]
name = "bergen"
nodes = 3
disk_mib = 256
END
filler=$(data bergen-3)/../filler
free=$(df -B1 --output=avail "$(data bergen-3)" | tail -n 1)
must fallocate -l $((free - (12 << 20))) "$filler"
head -c 8M /dev/urandom >"$T/hull"
must dd if="$T/hull" of="$(mnt bergen-1)/hull.dwg" bs=1M conv=fsync
must on bergen-1 wait
# So that the full node has the longer log.
must lab kill bergen-2
must timeout -s KILL 60 mkdir "$(mnt bergen-1)/later"
must on bergen-1 wait
must lab kill bergen; must lab wipe bergen-1
launch bergen-2; launch bergen-3
lists() { on bergen-3 node list | grep -E "10.42.1.2:.*$1"; }
must within 60 lists catching-up
must on bergen-3 recover --yes

must lab exec bergen-2 ip link set lan0 down
must within 60 lists down
on bergen-3 node remove 10.42.1.2:7400 2>"$T/said" && shows "the node with the only copy was removed"
grep -q -e --lose-files "$T/said" || shows "the removal failed for another reason: $(cat "$T/said")"
rm "$filler"
on bergen-3 node remove 10.42.1.2:7400 --lose-files || shows "a dead node cannot be removed"
on bergen-3 wait --allow-missing --timeout 60 || shows "the lost file holds the site up"
[ ! -e "$(mnt bergen-3)/hull.dwg" ] || shows "a file is shown that no node has"
holds "the removal was refused until the administrator gave the file up"
