# A stream that is saved after a new version has arrived is dropped
Status: fixed

Found by an independent test with real clients. Notes were written, flushed and closed with success, and were in no file.

**Cause.** A stream is an extended attribute. A change of attributes on a replaced version waited for a save of its bytes, which never came.

**Fix.** The stream goes to the version that has the name, if the same users may use that. Otherwise the write fails (`fs/src/samba/streams.rs`).

**Test.** `clients/samba-stream-saved-through-old-handle-is-dropped.sh`. `clients/samba-stream-outlives-its-version.sh` adds several writes, a job on the mount and a delete.

**Cost.** A write to a stream of a file that has been deleted or renamed over by a file with other rights now fails.
