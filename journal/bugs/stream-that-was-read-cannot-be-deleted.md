# A stream whose new value had been read survived its delete
Status: fixed

**Found by** a tester of [the fixes](../samba-requests.md) that had caused it. No release has it.
**How it showed.** A client read a value that had come since its open, and deleted the stream. That succeeded, and the stream stayed.
**Cause.** A handle knew only the value of its open.
**Fix.** The module tells of a read from a stream's start. One that takes all of it renews what the handle knows.
**Test.** `tests/defects/offices/stream-that-was-read-cannot-be-deleted.sh`.
