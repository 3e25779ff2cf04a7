# A mirror edits an open file whose source has been closed
Status: fixed

**Found by** a tester of [the fix for files taken out of a moved folder](mirror-takes-files-out-of-moved-folder.md), which caused it. 0.3.0 moves the file along.
**How it showed.** The source moved a file out of a folder that had been renamed in Hawser, later closed the file's new folder, and added secrets. A pass wrote them where anybody could read them.
**Cause.** `leaves_moved_directory` parts the file from its source's folder, and `has_been_put_away` is asked only in the pass that sees the move.
**Fix.** The file stays in the moved folder and is forgotten, and its new place gets a copy, to which later edits go (`leave_behind`). A file that the source has put in a closed folder is still closed where it is.
**Cost.** The tree has the file twice.
**Test.** `tests/defects/mended/mirror-edits-open-file-whose-source-was-closed.sh`.
