# `verify` passed a damaged journal, and the node never started again
Status: fixed

**Found by** a tester.
**How it showed.** One bit flipped in a lone node's journal of metadata. `verify` said "Every file is sound", and after the next restart the unsent saves were out of reach.
**Cause.** The scrub only looked whether there was a journal.
**Fix.** It reads every batch past the kernel's cache, and demands all that is not yet in a table. `node remove` and a vote rest on the same check. A node with neighbours is refilled at its next start. A lone one is told in time to send or copy its work, but is not mended.
**Test.** `tests/defects/sectors/verify-passes-damaged-journal.sh`; `journals.rs` in `crates/lsm`.
**Cost.** Each scrub reads the journals, twice if it meets a write.
