#!/bin/bash
# Harm: wrong answer
# Promise: P2 (a file that only one site changes ends where that site last put it), P9, "a rename first makes the file's staged writes durable"; the rule that a pause may cost time, but never a right answer
# Needs: one node of three is paused for over 10 s. Nothing crashes.
# Story: A job has rewritten a report for over 20 s, as after `exec > report`. Its node is paused, and resumed. Once all is well again, the job writes the rest, renames the report
#   to `published`, syncs and closes it. All succeeds. But `published` has yesterday's bytes for good, and today's are only in a conflict copy of the old name. The control has no pause.
# Cause: `set_aside_rewrite` (crates/tree/src/local/hold.rs) gives the name back to the old version under a new inode number, and nothing undoes that until the job next saves.
#   `bring_bytes_along` (crates/fs/src/names/staged.rs) looks for staged writes by that number, finds none, and lets the old version move.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-3) B=$(mnt bergen-2)
must save "$A/witness" x
must save "$A/report" yesterday
must save "$A/published" earlier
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

must does job "os.write(f, b'complete'); os.rename('$A/report', '$A/published'); os.fsync(f); os.close(f)"
settle
[ "$(cat "$B/published")" = "today complete" ] || shows "the rename has moved the wrong bytes: $(cd "$B" && grep . published report* | xargs). $(on bergen-2 conflicts | head -n 1)"
holds
