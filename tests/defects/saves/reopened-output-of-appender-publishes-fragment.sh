#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use; a restart for the second half
# Story: A job's output is a file that it has not emptied itself (`>>log` or `1<>report`). It has written a line, and says `echo warning >/dev/stderr`.
#   The vessel gets that fragment while the job runs, and after a crash the fragment has the name and the whole old report is in no file. P9.
# Cause: `note_fresh_start` (crates/fs/src/open/progress.rs) spares only a handle that `began_afresh`. Any other output of the same process passes for an idle writer.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/report" "the whole old report"
settle
warn='echo warning >/dev/stderr'
control && warn='echo warning >&2'
beside bash -c "exec 1<>'$B/report' 2>&1; echo title; $warn; echo first half; exec sleep 100"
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
