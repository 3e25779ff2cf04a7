#!/bin/bash
# Harm: lost data
# Promise: P27 and P105.
# Needs: several faults, one at a time
# Story: As in old-disk-follows-without-the-files, but the saves have been replaced since, and node 1 stays away. The other two lack that history,
#   so neither may be listed as sound, although one of them leads.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-1)
must save "$A/first" x
must lab snapshot bergen-2 monday
must lab stop bergen-3
must dd if=/dev/urandom of="$A/hull.dwg" bs=1M count=64 iflag=fullblock conv=fsync
must on bergen-1 wait
must save "$A/hull.dwg" later
must on bergen-1 wait
must lab exec bergen-1 tc qdisc add dev lan0 root tbf rate 8mbit burst 256k latency 30ms
must lab roll-back bergen-2 monday
launch bergen-2; launch bergen-3
must within 60 stat "$(mnt bergen-2)/hull.dwg" "$(mnt bergen-3)/hull.dwg"

lists() { [ "$(on bergen-2 node list | grep -cE "$2")" -ge "$1" ]; }
must lab pause bergen-1
must within 60 lists 1 '1\.1:.*down'
within 15 lists 1 'leader|follower' && shows "a node that lacks a version is listed as sound"
must lab exec bergen-1 tc qdisc del dev lan0 root
must lab resume bergen-1
within 120 lists 3 'leader|follower' || shows "the nodes do not catch up once the first is back"
holds
