# A stream stays after its delete, though the client has read its last value
Status: open

**Found by** a tester of 6487c5d3.
**How it showed.** A client opened a stream, the mount gave it a new value, and the client read that, deleted the stream and closed it. No call failed, and the stream stayed. A write in place of the delete leaves a needless copy. Both held before 6487c5d3.
**Cause.** From reading: a `Sight` is the value at the open, and no read renews it. A delete with an outdated sight is skipped, and succeeds.
**Fix.** None yet.
**Test.** `tests/defects/offices/stream-that-was-read-cannot-be-deleted.sh`.
