#!/bin/bash
# Harm: lost data
# Promise: P50 (open files are saved at SIGTERM, also when nodes are stopped one after another).
# Needs: an orderly shutdown
# Story: An office is shut down twice, node after node. The first time a program on the last node has stored into a mapping. The second time
#   a logger writes on the second node, and the third's disk has only just been filled. In the control the first program syncs, and no disk is full.
# Cause: at a neighbour's farewell a node left mappings out, and saved nothing while a majority seemed to stay.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "bergen"\nnodes = 3\ndisk_mib = 256\n')
A=$(mnt bergen-1) B=$(mnt bergen-2) C=$(mnt bergen-3) filler=$HAWSER_LAB/nodes/bergen-3/disk/filler lost=
overnight() {
    for node in bergen-{1,2,3}; do must lab stop "$node"; done
    must rm -f "$filler"
    must lab start bergen
}

must save "$A/depths" old
program mapper
must does mapper "pages = mmap.mmap(os.open('$C/depths', os.O_RDWR), 0); pages[:3] = b'new'"
control && must does mapper "pages.flush()"
overnight
grep -q new "$A"/depths* || lost+=" the mapping's store"

beside python3 -c 'import itertools, os, sys, time
count, log = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), os.open(sys.argv[2], os.O_WRONLY | os.O_APPEND | os.O_CREAT)
for number in itertools.count(1):
    os.write(log, os.urandom(30000).hex().encode() + b"\n"); os.pwrite(count, b"%d\n" % number, 0); time.sleep(0.1)' "$T/lines" "$B/survey.log" 2>/dev/null
must within 30 test -s "$T/lines"
control || dd if=/dev/zero of="$filler" bs=64k conv=fsync 2>/dev/null
overnight
[ "$(wc -l <"$A/survey.log")" -ge "$(cat "$T/lines")" ] || lost+=" the logger's lines"

[ -z "$lost" ] || shows "lost:$lost"
holds
