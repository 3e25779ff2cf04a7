#!/bin/bash
# Harm: a false alarm, which tells the operator to undo all that this user has done since.
# Promise: an alarm is raised only for its cause; history.md ("New files and moves never count")
# Needs: plain use, one site
# Story: A converter makes a scratch drawing and removes it at once, 900 times. Nothing that was there before is touched.
#   `destruction` is raised. In the control the scratch files end in .tmp.
# Cause: crates/tree/src/local/last_save.rs logs a delete for each, and the alarm counts these like any other.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must install -d -m 777 "$B/work"
ending=dwg; control && ending=tmp
must as 1001 bash -c "for n in \$(seq 900); do echo \$n >'$B/work/'\$n.$ending; rm '$B/work/'\$n.$ending; done"
is_raised() { on bergen-1 status | grep -q 'overwritten or deleted'; }
within 20 is_raised && shows "destruction is raised"
holds
