# A colleague's file that is moved to a name hides another site's version from a stale editor
Status: fixed

**How it showed.** A tester of clients had a colleague copy another site's new version, add to it, and move it back 3 s later. An editor that had read neither then replaced both with no copy. So it did after the directory was replaced by a copy of itself.
**Cause.** Only a new version of the same file was marked as carrying another site's work on. Any other file of this site's went by the rule that the last save wins.
**Fix.** Another file under the name is unseen if another site has saved on top of what the editor read, or on a file that has had the name since (`has_foreign_work_since`, `tree/src/local/stale.rs`). That goes by the history, and needs no mark.
**Test.** `tests/defects/saves/colleagues-slow-save-hides-unseen-version.sh` and `tests/defects/saves/file-put-in-place-hides-unseen-version.sh` failed before, and pass.
**Cost.** The copy is also made if the new file owes nothing to that version. A save over another file than the one that was read goes through the history of that one, and of the name. Once the editor's own version has been forgotten, this knows nothing.
