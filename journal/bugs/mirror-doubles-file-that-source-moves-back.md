# A mirror doubles a file that the source moves back
Status: fixed

**Found by** a tester, who read the fix to [mirror-edits-open-file-whose-source-was-closed](mirror-edits-open-file-whose-source-was-closed.md). That fix brought it in.
**How it showed.** The source moved a file out of a folder that had been moved in Hawser, and after a pass moved it back. Its edits then went to `name (from import TIME)`, and `name` stayed old. The same goes for a folder.
**Cause.** The pass forgets what `leave_behind` (`import/src/mirror/removal.rs`) leaves. When the copy follows the source back, the name seems to be somebody else's.
**Fix.** [The change that caused it](mirror-edits-open-file-whose-source-was-closed.md) is undone.
**Test.** `tests/defects/mended/mirror-doubles-file-that-source-moves-back.sh`.
