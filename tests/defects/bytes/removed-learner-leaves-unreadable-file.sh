#!/bin/bash
# Harm: wrong answer
# Needs: two faults
# Story: A site recovers from a node whose disk is full. The other survivor has the only copy of a file, and no vote yet. It dies, and is removed
#   with `--lose-files`. The site goes on showing the file, which cannot be read, and `hawser wait` succeeds. Breaks P30.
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

# By then the site has found that the file is still on some node.
sleep 2
must lab exec bergen-2 ip link set lan0 down
must within 60 lists down
rm "$filler"
on bergen-3 node remove 10.42.1.2:7400 --lose-files || shows "a dead node cannot be removed"
on bergen-3 wait --allow-missing --timeout 60 || shows "the lost file holds the site up"
[ ! -e "$(mnt bergen-3)/hull.dwg" ] || shows "a file is shown that no node has"
holds
