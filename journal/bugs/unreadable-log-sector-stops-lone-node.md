# Unreadable log sector stops lone node
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** One sector of a lone node's site log fails as sectors do, with EIO. It holds entries that were applied long ago, and the log's mirror has them too. The node does not start, and `reset --log` makes no difference. What is left is `reset`, which gives up every unsent save, and which refuses a primary's only node. With zeros in that sector, which is the control, the node mends itself and loses nothing.
**Harm.** Lost data.
**Cause, by reading.** Crates/sitelog/src/wal/mirror.rs:124 (`restore_frames`) reads a segment with `fs::read(..)?`, and so do `Mirror::open`, wal/mod.rs `read`, and wal/salvage.rs `mend` and `read_all`. So the error ends the start before the mirror, the parity or the salvage is tried.
**A way to mend it.** Read around sectors that give EIO, as crates/content/src/disk.rs does for packs, and treat them as damage.
**Test.** `tests/defects/sectors/unreadable-log-sector-stops-lone-node.sh`, which is expected to fail.
