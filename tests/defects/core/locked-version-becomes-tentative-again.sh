#!/bin/bash
# Harm: wrong answer
# Promise: P15 (`committed` is not taken back)
# Needs: plain use, and a lock that outlasts the retention
# Story: A program has a lock on a committed drawing, which another site replaces. Once the fleet has forgotten the old version, the site that still
#   shows it calls it tentative. In the control nobody replaces it.
# Cause: crates/replica/src/status.rs, `is_ashore`, works the answer out from the committed state as it is now.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
state() { getfattr --absolute-names --only-values -n user.hawser.state "$B/hull.dwg"; }
must save "$B/hull.dwg" first; settle
program holder
must does holder "import fcntl; file = open('$B/hull.dwg'); fcntl.flock(file, fcntl.LOCK_SH)"
must test "$(state)" = committed
control || must save "$S/hull.dwg" second
must on skarv-1 wait
must on bergen-1 retention 0s --yes
forget bergen skarv
must grep -q first "$B/hull.dwg"
[ "$(state)" = committed ] || shows "the version that was committed is now $(state)"
holds
