# Unreadable log sector stops lone node
Status: fixed

**Found by** a tester, at a7fbd9a3.
**How it showed.** One sector of a lone node's site log fails as sectors do, with EIO. It holds entries that were applied long ago, and the log's mirror has them too. The node does not start, and `reset --log` makes no difference. What is left is `reset`, which gives up every unsent save, and which refuses a primary's only node. With zeros in that sector, which is the control, the node mends itself and loses nothing.
**Harm.** Lost data.
**Cause, by reading.** Crates/sitelog/src/wal/mirror.rs:124 (`restore_frames`) reads a segment with `fs::read(..)?`, and so do `Mirror::open`, wal/mod.rs `read`, and wal/salvage.rs `mend` and `read_all`. So the error ends the start before the mirror, the parity or the salvage is tried.
**Fix.** A start replaces such a segment by a copy with gaps (`sitelog/src/wal/unreadable.rs`), which the mirror, the salvage or a neighbour then mends. Writing a frame into the bad sector would not do, since the kernel first reads the rest of it. Without a mirror the gaps are not zeros, which could pass for the log's end. A mirror is read around its own bad sectors.
**Test.** `tests/defects/sectors/unreadable-log-sector-stops-lone-node.sh`.
**Cost.** A start reads the log once more, and the last bad file is kept, at 2 MiB. If the segment and its mirror fail at the same place, the node still refuses to start, and changes nothing.
