# A backup gave back half a rewrite in place of the saved file
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** `backup restore` exited 0, and the last saved version came out under no name.

**Cause.** It wrote what the rows show, which includes what a node has made durable of an open file.

**Fix.** It does as a node does after a crash: the whole version has the name, and the rest is beside it. A file that was still growing is listed.

**Test.** `tests/defects/commands/backup-gives-half-a-rewrite-the-name.sh`.

**Cost.** None.
