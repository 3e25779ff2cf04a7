# A file that lived for under 2 s is not in the history, and `restore` brings back the one before it
Status: open

**Found by** an independent test of a suspicion.
**How it showed.** An old result was deleted some time ago. A job saves a new one under that name, with fsync, and a clean-up deletes it by mistake just afterwards. `hawser restore` exits with 0 and brings back the old result. The new one is not in the history. In the control it lives for four seconds.
**Cause,** by reading. a draft that is made and deleted before it is sealed never reaches the log, from which the history is built (crates/tree/src/local; guessed).
**Fix.** None has been tried.
**Test.** `tests/defects/suspected/restore-passes-over-short-lived-file.sh`, which is expected to fail.
