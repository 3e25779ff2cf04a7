#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: A program deletes a report and makes it anew, and its node is paused before the first write. The site gives that node up, and brings the old
#   report back. The node resumes, and the save succeeds, but only as a conflict copy: the name still shows the old report. Breaks P8 and P20.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
W=$(mnt bergen-1) R=$(mnt bergen-2)
must save "$W/report" first
settle
program writer
must does writer "os.unlink('$W/report'); f = os.open('$W/report', os.O_WRONLY | os.O_CREAT | os.O_TRUNC)"
if ! control; then
    must lab pause bergen-1
    within 40 grep -q first "$R/report"
    must lab resume bergen-1
fi
must does writer "os.write(f, b'second'); os.fsync(f); os.close(f)"
grep -q second "$R/report" || shows "the save has returned, and the report is the $(cat "$R/report"): $(ls "$R" | xargs)"
holds
