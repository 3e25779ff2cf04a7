# A write-through to an overwritten stream is only in memory
Status: fixed

**Found by** a tester of the clients and connectors.
**How it showed.** A client overwrote a stream that it had opened with `FILE_WRITE_THROUGH`. The write returned, the node was killed, and the old stream was back. This is a regression from 0.3.0.
**Cause.** From reading: Samba makes that option `O_SYNC`, which `streams_xattr` ignores. The module does not pass it on, so the node stages the write.
**Fix.** The module flushes such a handle after each write.
**Test.** `tests/defects/desks/write-through-stream-is-lost.sh`.
