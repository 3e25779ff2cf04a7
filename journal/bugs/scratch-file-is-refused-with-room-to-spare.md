# Scratch file is refused with room to spare
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** A solver makes a scratch file and unlinks it, as `tmpfile` does. It writes 60 MB to it, in pages that are scattered over 8 GB. The node's disk has 1,100 MiB. No fault.
**Harm.** A write fails with ENOSPC, since the grant for 46 MiB has taken the whole disk. The same file is written to its end if it keeps its name.
**Cause, by reading.** Each scattered run is charged 256 KiB until a save gives that back (crates/fs/src/open/stage/cost.rs:46). The saves that are made for that (crates/fs/src/open/room.rs:104 and 127) are skipped for a file without a name (crates/fs/src/open/save.rs:125).
**Test.** `tests/defects/handles/scratch-file-is-refused-with-room-to-spare.sh`, which is expected to fail.
