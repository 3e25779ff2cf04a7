#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use; a restart for the second half
# Story: `job >report 2>&1` is under way, and the job says `echo warning >/dev/stderr` (or a tool of it is given `-o /dev/stdout`). That opens the file
#   again, with O_TRUNC. The vessel then gets the half-written report, and after a crash it has the name everywhere, and the last whole version
#   is in no file. semantics.md: "`command > file` never shows there empty or half written", and the row for rewrites. P9.
# Cause: `stop_holding` (crates/fs/src/open/save.rs) takes the shell's handle for an idle writer that was wiped out, though it is the output of the very process that emptied the file.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/report" "the whole old report"
settle
warn='echo warning >/dev/stderr'
control && warn='echo warning >&2'
beside bash -c "exec >'$B/report' 2>&1; $warn; echo first half; exec sleep 100"
sleep 6
wrong=
grep -q whole "$S/report" || wrong="while the job runs, the vessel reads '$(xargs <"$S/report")'. "
must lab kill bergen-1
kill -9 "${STARTED[@]}"
must lab start bergen-1
settle
grep -q whole "$B/report" || wrong+="After a crash the report is '$(xargs <"$B/report")', and the files are: $(ls "$B" | xargs)"
[ -z "$wrong" ] || shows "$wrong"
holds
