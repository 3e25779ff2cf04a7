#!/bin/bash
# Harm: wrong answer
# Promise: P52 (semantics: "A job that empties its own output through a descriptor ... is rewriting it until that output is closed")
# Needs: plain use
# Story: `job >report 2>&1` runs a step that leaves a helper in the background. The helper warns with `echo >/dev/stderr`. The other site then shows
#   the warning alone as the report, while the job is half-way. In the control the step waits for its helper.
# Cause: crates/fs/src/open/opening.rs, `strangers_to` goes by the parents. An orphan has lost those, though it has inherited the descriptor.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/report" "the last whole report"
settle
helper() { sleep 1; echo warning >/dev/stderr; touch "$T/warned"; }
step() ( helper & ! control || wait )
job() { exec >"$B/report" 2>&1; echo "first half"; step; within 60 test -e "$T/end"; echo "second half"; }
beside job
must within 30 test -e "$T/warned"
! within 8 grep -q warning "$S/report" || shows "skarv reads '$(cat "$S/report")' while the job is at work"
touch "$T/end"
holds
