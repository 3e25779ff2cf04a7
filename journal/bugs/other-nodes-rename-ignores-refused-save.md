# A rename on another node goes ahead without writes that were refused
Status: fixed

An independent test of the mount, SQLite and Samba found it. On full disks, another node's rename put a temporary file's header over a drawing.

Cause: the rename dropped the neighbours' answers.

Fix: it waits for each node that the site knows as a writer, and at last fails with `EBUSY`. That wait is the cost.
By reading, a neighbour that has synced since, and so holds nothing, is still passed over if it fails to save.

Test: `tests/defects/clients/other-nodes-rename-ignores-refused-save.sh`.
