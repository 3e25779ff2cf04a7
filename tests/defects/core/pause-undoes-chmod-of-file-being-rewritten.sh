#!/bin/bash
# Harm: wrong answer, and people get in
# Promise: P2 (a change of attributes that returned is as durable as a save), P164; the rule that a pause may cost time, but never a right answer
# Needs: one node of three is paused for over 10 s. Nothing crashes.
# Story: A job has rewritten a report for over 20 s, as in `job > report`. Its node is paused, and resumed. Once all is well again, `chmod 600 report` succeeds on the job's own node.
#   The job writes on and ends. The report has mode 644 on every node, and another user reads what was written after the chmod. The control has no pause.
# Cause: `set_aside_rewrite` (crates/tree/src/local/hold.rs) gives the name back to the old version, and nothing undoes that when the node returns, until the job next saves.
#   So calls by name go to the old version. `Edit::resume` (resume.rs) then finds that changed, and the rewrite takes the name with the rights that it had before.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-3) B=$(mnt bergen-2)
must save "$A/witness" x
must save "$A/report" yesterday
must chmod 644 "$A/report"
settle
program job
program bystander
must does bystander "import fcntl; witness = open('$A/witness'); fcntl.flock(witness, fcntl.LOCK_EX)"
must does job "f = os.open('$A/report', os.O_WRONLY | os.O_TRUNC); os.write(f, b'today ')"
must within 40 grep -q today "$B/report"
if ! control; then
    must lab pause bergen-3
    # This lock comes free once the site has given the node up.
    must flock -w 60 "$B/witness" true
    within 5 grep -q yesterday "$B/report"
    must lab resume bergen-3
fi
must save "$A/is-back" x

must chmod 600 "$A/report"
must does job "os.write(f, b'salaries'); os.fsync(f); os.close(f)"
settle
mode=$(stat -c %a "$B/report")
[ "$mode" = 600 ] || shows "the mode is $mode after chmod 600, and another user reads: $(as 7002 cat "$B/report")"
holds
