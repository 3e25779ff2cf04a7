# A mirror edits an open file whose source has been closed
Status: tried and failed

**Found by** a tester of [the fix for files taken out of a moved folder](mirror-takes-files-out-of-moved-folder.md), which caused it. 0.3.0 moves the file along.
**How it showed.** The source moved a file out of a folder that had been renamed in Hawser, later closed the file's new folder, and added secrets. A pass wrote them where anybody could read them.
**Cause.** `leaves_moved_directory` parts the file from its source's folder, and `has_been_put_away` is asked only in the pass that sees the move.
**Tried.** The file stayed and was forgotten, and its new place got a copy. A tester showed that this [copies a closed file into the open](mirror-copies-closed-file-into-the-open.md),
[loses the file if the pass is interrupted](interrupted-mirror-deletes-from-moved-folder.md), and [doubles one that is moved back](mirror-doubles-file-that-source-moves-back.md). So it is undone.
The cure is probably to remember the barriers that the source had when the two parted, and to close the file when it gains another. The fix that caused this stays, since it ends a loss.
**Test.** `tests/defects/mended/mirror-edits-open-file-whose-source-was-closed.sh`.
