# Samba dead uploader takes finished files name
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** A workstation uploads half of a new scan, and its link fails. It comes back, writes the rest, flushes and closes. Only then does Samba notice that the first connection has gone. The scan must keep its name.
**Harm.** An upload that was resumed, flushed and closed loses its name, and is marked as unfinished.
**Cause, by reading.** The first handle still holds the file, so `abandon` (crates/fs/src/open/closing.rs:179) sets all of it aside, though its client has finished it since.
**Test.** `tests/defects/workstations/samba-dead-uploader-takes-finished-files-name.sh`, which is expected to fail.
