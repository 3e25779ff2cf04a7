#!/bin/bash
# Harm: wrong answer
# Promise: P10
# Needs: one node of three is paused for over 10 s
# Story: A script writes a report with two commands, as in `{ head; tail; } >report`. Its node is paused just after the first has ended.
#   The vessel must keep the last finished report until the script has ended. In the control the pause comes 3 s later. 0ec16ca0 does the same.
# Cause: the first command's exit is a close in the open's first second, so the site takes the half for a save, and logs it at the silence.
# Remedy: a silent node's last close may keep the name at its site, and still be held from other sites until the node is back or gone.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3 skarv
A=$(mnt bergen-3) B=$(mnt bergen-2) S=$(mnt skarv-1)
for name in report witness; do must save "$A/$name" old; done
settle
node=$(pgrep -f "serve --data $(data bergen-3) ") || untried "the node's process was not found"
program watch
must does watch "import fcntl; witness = open('$A/witness'); fcntl.flock(witness, fcntl.LOCK_EX)"
mkfifo "$T/go"
beside bash -c "{ env printf half; $(control && echo 'sleep 3;') kill -STOP $node; read -r <'$T/go'; env printf ' and the rest'; } >'$A/report'"
job=$!
# This lock comes free once the site has given the node up.
must flock -w 60 "$B/witness" true
must save "$B/later" later
must within 60 grep -q later "$S/later"
! within 3 grep -q half "$S/report" || shows "the vessel has half a report under the real name"
must kill -CONT "$node"
echo >"$T/go"
wait "$job" || shows "the script has failed"
settle
found=$(with_copies skarv-1 report)
[ "$found" = "half and the rest" ] || shows "in the end the report and its copies have: $found"
holds
