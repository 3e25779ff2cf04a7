#!/bin/bash
# Harm: a save lacks a confirmed write, and no copy has it
# Promise: P1, P39, P55
# Needs: no fault
# Story: A Windows program opens a log for writing, and writes two lines in sequence from its end. Between them a job on another node appends a line.
#   All calls succeed, and the program's first line is nowhere. In the control the job appends after the close.
# Cause: crates/fs/src/open/appends.rs stages the first write as an append, so the job's line moves it. The second is no longer at the end, and overwrites it.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv:3
M=$(mnt skarv-2)
must lab share skarv-1
must save "$M/survey.log" old
job() { must sh -c "echo 'job-1' >>'$M/survey.log'"; }
windows_client
must client_does "one = Client('10.42.1.1'); file = one.open('survey.log', WRITE)
def put(at, data): one.call(9, struct.pack('<HHIQ16s16x', 49, 112, len(data), at, file) + data)
put(4, b'win-1\n')"
control || job
must client_does "put(10, b'win-2\n'); one.close(file)"
! control || job
settle
for line in win-1 win-2; do
    grep -q $line "$M"/survey* || shows "$line is nowhere: the log has '$(xargs <"$M/survey.log")', in $(ls -m "$M")"
done
holds
