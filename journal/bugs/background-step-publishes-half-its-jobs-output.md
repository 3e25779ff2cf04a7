# A job's background step sent half of the job's output to other sites
Status: fixed

**Found by** an independent test of the fixes.
**How it showed.** In `job >report 2>&1`, a process whose parent had ended ran `echo >/dev/stderr`. The other site showed that line as the report. It was a regression, from 17154515, and was in no release.
**Cause.** `strangers_to` (`fs/src/open/opening.rs`) went by the parents, which an orphan has lost.
**Fix.** A handle that was opened through a descriptor takes no other writer for a stranger. An orphan that opens the file by its name still saves for itself.
**Test.** `tests/defects/clients/background-step-publishes-half-its-jobs-output.sh`, which failed without the fix.
**Cost.** A save through a descriptor waits for another job that has emptied the file, as it did before 17154515.
