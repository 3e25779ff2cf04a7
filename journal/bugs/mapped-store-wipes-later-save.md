# A store into a mapping wiped another node's later save
Status: fixed

**How it showed.** An independent review of [staged-write-wipes-later-save](staged-write-wipes-later-save.md). That fix held for nine kinds of staged change, but not for a store into a shared mapping.
**Cause.** The node hears of a store when its page is written back, which the other node's save itself brings about. So the store passed for the later of the two.
**Fix.** At the write-back the node compares the bytes that it is about to change with the page's [twin](mapping-undoes-another-nodes-writes.md). If the file no longer has what the mapping
had there, the present version stays as a conflict copy (`store_covers_later_save`, `fs/src/overlaps.rs`). A page without a twin is not covered: see the cost of that fix.
**Test.** `tests/defects/saves/mapped-store-wipes-later-save.sh` failed before, and passes. In Rust: `mappings::a_store_that_is_written_back_over_another_nodes_save_leaves_that_as_a_copy`.
**Cost.** On a site of several nodes a write-back reads the bytes that it changes. Two nodes that store into the same bytes with no lock get a conflict copy.
**Review.** Run: the 120 cases that found it all hold now. Nothing else was tried.
