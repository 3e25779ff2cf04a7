#!/bin/bash
# Harm: lost data
# Promise: P38 (removing a node loses nothing).
# Needs: a cut between two nodes, and an administrator's command
# Story: Two followers lose sight of each other for a while, and at one of them the other is removed. A logger there has a file open,
#   and its lines are lost. In the control nothing is cut.
# Cause: crates/site/src/voters.rs, `remove_node`, takes a node for down if the asking node does not hear it.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
followers() { on bergen-1 node list | sed -n '/follower/s/.*10\.42\.1\.\([1-3]\):7400.*/\1/p' | xargs; }
has_two() { read -r asker leaver < <(followers); [ -n "$leaver" ]; }
must within 60 has_two
program logger
must does logger "log = os.open('$(mnt "bergen-$leaver")/survey.log', os.O_WRONLY | os.O_APPEND | os.O_CREAT); os.fsync(log)"
seems_down() { on "bergen-$asker" node list | grep -q down; }
control || { must lab cut "bergen-$asker" "bergen-$leaver"; must within 60 seems_down; }
must does logger "os.write(log, b'sounding\n')"

beside on "bergen-$asker" node remove "10.42.1.$leaver:7400"
removal=$!
within 5 have_ended "$removal"
must lab heal
must wait "$removal"
grep -q sounding "$(mnt "bergen-$asker")/survey.log" && holds "the line was kept"
shows "the node was removed before it had saved its open file"
