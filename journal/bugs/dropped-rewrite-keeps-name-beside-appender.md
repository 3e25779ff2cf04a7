# The first block of a dropped rewrite kept the name beside an appender
Status: fixed

**Found by** a tester of [the fixes](../samba-requests.md) that had caused it. No release has it.
**How it showed.** A client wrote 64 KiB from byte 0, a job appended, and the client went. Every site got the new head on the old tail.
**Cause.** Any later write counted as built on a dropped record, and a first block passes for a record.
**Fix.** That holds only for records elsewhere than at byte 0. Here the half is set aside, and the line with it.
**Test.** `tests/defects/offices/dropped-rewrite-keeps-name-beside-appender.sh`.
