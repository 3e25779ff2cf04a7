# At a site restored from a very old backup, keeping a forgotten file removes the other too
Status: open

**How it showed.** Simulator seeds 7900002853 and 7900001294, `NoLostSave`, by the check that what was kept is still there. In the first, nothing was
left under the name; what was deleted is in the history.
**Cause.** A move or a `Keep` of a forgotten file does nothing, while the deletes that go with it apply.
**Fix.** Not tried, for lack of time. The restored site still has the bytes, so it could save the file again when it finds that its move or `Keep`
came to nothing.
**Test.** `tests/defects/history/old-backup-keeps-forgotten-file-in-vain.sh` is expected to fail.
**Cost.** None.
