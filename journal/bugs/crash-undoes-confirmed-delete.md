# A crash undoes a delete if the name was made again within 2 s
Status: open

**Found by** an independent test of a suspicion.
**How it showed.** A job deletes yesterday's result, so that nobody can take it for today's, and syncs the directory. Another node sees that it is gone. The job opens the new result, and its node, one of three, is killed. Yesterday's result is back under the name. In the control the job waits 4 s before it opens the new one.
**Cause,** by reading. crates/tree/src/local/hold.rs, `leave_unfinished`: a file that refills a name within 2 s is half of a rewrite (`Fate::SetAside`), and the delete is undone with it.
**Fix.** None has been tried.
**Test.** `tests/defects/suspected/crash-undoes-confirmed-delete.sh`, which is expected to fail.
