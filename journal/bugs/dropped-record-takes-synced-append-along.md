# A Samba client that goes takes another program's synced append out of the file
Status: fixed

**Found by** a tester of the clients and connectors.
**How it showed.** A client changed one record, a job on the mount appended a line and synced it, and the client lost its connection. The version from before both got the name back, and the line was only in a conflict copy. Any read of the file in between hides it. This is a regression from 0.3.0. If the job has closed the file by then, 0.3.0 does the same.
**Cause.** From reading: `abandon` counts another writer only while that has unfinished writes, or if somebody has read the record. A synced append is finished, and sets no `has_partner`.
**Fix.** Any other handle's later write on that node counts as built on the record, which therefore stays. That holds for a writer that has closed, too, but [not for a first write at byte 0](dropped-rewrite-keeps-name-beside-appender.md).
**Test.** `tests/defects/desks/dropped-record-takes-synced-append-along.sh`.
