# A rescue leaves out a file that is renamed meanwhile
Status: fixed

**Found by** an independent test of the fleet's commands.

**How it showed.** A log was rotated while `site rescue` waited for a dead link. It exited 0 without the old log.

**Cause.** The paths came from the rows before that wait, and were looked up in the rows after it.

**Fix.** The list and the archive use the same rows.

**Test.** `tests/defects/members/rescue-leaves-out-file-renamed-meanwhile.sh`.

**Cost.** None.
