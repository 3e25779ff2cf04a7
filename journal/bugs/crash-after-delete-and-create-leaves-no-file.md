# A crash in a save by delete and create leaves no file
Status: open

**How it showed.** An independent review, while trying variants of [broken-rewrite-undoes-earlier-save](broken-rewrite-undoes-earlier-save.md). docs/semantics.md says that the last whole version keeps the name.
**Cause.** By reading: `leave_unfinished` (`tree/src/local/hold.rs`) drops a new file that was never saved, even if it refills a name, so the delete stands alone.
**Fix.** None yet.
**Test.** `tests/defects/admitted/crash-after-delete-and-create-leaves-no-file.sh` showed it at d4c99df, and is expected to fail.
**Cost.** None.
