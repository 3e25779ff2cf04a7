#!/bin/bash
# Harm: lost data
# Promise: P50 (open files are saved at SIGTERM, also when nodes are stopped one after another).
# Needs: an orderly shutdown
# Story: An office is shut down twice, node after node. The first time a program on the last node has stored into a mapping. The second time
#   a logger writes on the second node, and the third's disk has only just been filled. In the control both programs sync.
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

program logger
must does logger "log = os.open('$B/survey.log', os.O_WRONLY | os.O_APPEND | os.O_CREAT); os.fsync(log)"
must on bergen-2 wait
dd if=/dev/zero of="$filler" bs=64k conv=fsync 2>/dev/null
must does logger "os.write(log, os.urandom(2000000))"
control && must does logger "os.fsync(log)"
overnight
[ "$(wc -c <"$A/survey.log")" = 2000000 ] || lost+=" the logger's write"

[ -z "$lost" ] || shows "lost:$lost"
holds
