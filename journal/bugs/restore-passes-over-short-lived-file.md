# A file that lived for under 2 s is not in the history, and `restore` brings back the one before it
Status: fixed

**Found by** an independent test of a suspicion.
**How it showed.** An old result was deleted some time ago. A job saves a new one under that name, with fsync, and a clean-up deletes it by mistake just afterwards. `hawser restore` exits with 0 and brings back the old result. The new one is not in the history. In the control it lives for four seconds.
**Cause.** A draft that was made and deleted before it was sealed never reached the log.
**Fix.** That of [saves-to-open-log-never-reach-history](saves-to-open-log-never-reach-history.md). A finished save that only lingers is also sealed before it is replaced, and so is a version of its file.
**Test.** `tests/defects/suspected/restore-passes-over-short-lived-file.sh`, and `last_saves::` in the simulator.
**Cost.** Each temporary file with any bytes now costs an entry, keeps its room as history, and comes back with a restore of its folder. Saves by replacement in quick succession are an entry each.
