# A mirror copies a closed file into the open
Status: fixed

**Found by** a tester, who read the fix to [mirror-edits-open-file-whose-source-was-closed](mirror-edits-open-file-whose-source-was-closed.md). That fix brought it in.
**How it showed.** A file in a moved folder was closed in Hawser. The source moved it out, and its copy was readable by all. Another was moved out and closed at the source, and stayed readable in the moved folder.
**Cause.** `leave_behind` (`import/src/mirror/removal.rs`) makes two unrelated files of one, so their rights are never merged. It looks only at the source's directories, and not at the file's own rights on either side.
**Fix.** [The change that caused it](mirror-edits-open-file-whose-source-was-closed.md) is undone.
**Test.** `tests/defects/mended/mirror-copies-closed-file-into-the-open.sh`.
