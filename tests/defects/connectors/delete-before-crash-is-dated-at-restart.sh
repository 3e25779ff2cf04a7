#!/bin/bash
# Harm: wrong answer
# Promise: `.hawser/past` is the tree as it was at the end of any second; changes may be dated two seconds late (history.md); a kill never costs a right answer
# Needs: a site that is down for a while
# Story: A file is deleted, and the node is killed. When it is back, however much later, the delete is dated then. So the past shows the
#   file for all the time between, `hawser log` gives the wrong time, and `restore --at` such a time brings the deleted file back.
# Cause: probably a draft's delete gets its time when it is sealed, and not when the call was made. A save just before the kill keeps its time.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must mkdir "$B/hulls"
must save "$B/hulls/withdrawn.dwg" old
settle
must rm "$B/hulls/withdrawn.dwg"
deleted=$(date -u +%T)
control && settle
must lab kill bergen-1
sleep 6; second=$(date -u +%F_%H.%M.%SZ); sleep 2
must lab start bergen-1
must within 60 ls "$B/hulls"
settle
must ls "$B/.hawser/past/$second/hulls"
grep -q withdrawn "$T/must.out" && shows "it was deleted at $deleted, but $second has it. The log says: $(on bergen-1 log "$B/hulls" 2>&1 | grep deleted)"
holds
