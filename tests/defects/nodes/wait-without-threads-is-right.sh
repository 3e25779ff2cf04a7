#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: As node-without-threads-stops, but the office stays without process ids during `hawser wait` and the reads after it. Once the wait has succeeded, all
#   of the vessel's saves must be readable there. A wait at a node that has then died must fail, and say that the node does not answer.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
as_service bergen-1
must mkdir "$S/notes"
settle
must lab cut skarv
for n in $(seq 200); do echo "note $n" >"$S/notes/$n"; done
must dd if=/dev/urandom of="$S/notes/survey" bs=1M count=4 conv=fsync
node=$(pgrep -f "^$HAWSER serve --user nobody --data $(data bergen-1) ") || untried "the node's process was not found"
control || must setpriv --reuid nobody --regid nogroup --clear-groups prlimit --pid "$node" --nproc=1:
must lab heal
ON_S=200 must on bergen-1 wait --timeout 180
timeout 120 diff -r "$S/notes" "$B/notes" || shows "the vessel's saves cannot be read after a wait"
must kill -9 "$node"
must within 30 have_ended "$node"
refused 'not running|no node|does not answer|stopped' on bergen-1 wait --timeout 10 || shows "a wait succeeds at a node that has died"
holds
