# Applying a skipped disk succeeds without the file
Status: fixed

Found by an independent test of the fixes to the commands. After disks 1, 3, 4 and 2 the last run exited with 0, and the file had not arrived.

Cause: only the very next part could be due, and the third, with nothing but the middle of a file, was not early.

Fix: the node notes which parts of the last bundle it has read, and looks past those. That costs one small note and its flush for each part. Reading another bundle in between resets the note.

Test: `tests/defects/commands/skipped-disk-succeeds-without-the-file.sh`.
