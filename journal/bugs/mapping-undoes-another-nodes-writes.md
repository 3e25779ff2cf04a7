# A mapping undid what another node had saved in the same page
Status: fixed

**How it showed.** An independent review had three nodes store records at offsets of their own through mappings. Two thirds of those that `msync` had confirmed were lost.
**Cause.** The kernel writes back whole pages.
**Fix.** The node keeps a twin of each page that it gives the kernel for a file that may be mapped for writing, and stages only the bytes that differ (`fs/src/twins.rs`).
**Test.** `tests/defects/saves/mapping-undoes-another-nodes-writes.sh`, which failed before and passes now. In Rust: `mappings::a_page_that_is_written_back_leaves_what_another_node_has_saved_in_it`.
**Cost.** Up to 128 MiB of memory on a site of several nodes. A page still counts as changed throughout if 64 MiB of others were mapped in between its reading and its writing back, or if its node shortened the file meanwhile. In a page with more than eight changes, gaps of under eight bytes count as changed.
**Review.** An independent review ran its cases again, and 400 stores, writes and truncations on two nodes against a model, with values that go back to what they were. All held.
