# One flipped bit in the list of tables dropped committed saves
Status: fixed

**Found by** a tester, by reading fjall's recovery.
**How it showed.** A follower started with no alarm, and lacked some 50 of 80 committed saves.
**Cause.** Fjall stores a checksum of its list of tables and never reads it. The bit made a table seem newer, so batches of the journal were passed over as flushed.
**Fix.** Every store checks each keyspace's list before it opens, and mends one flipped bit. Worse damage refills the rows from the site log or a neighbour. See [the decision](../trusted-files.md).
**Test.** `tests/defects/sectors/flipped-bit-in-table-list-drops-saves.sh`; `manifests.rs` in `crates/lsm`.
**Cost.** A start reads five more small files. A lone node whose list has worse damage, and whose site log is purged, refuses to start where it may have served wrong rows.
