# A mapping undid another program's synced writes
Status: fixed

**How it showed.** 14 of 255 records that `fsync` had confirmed went back to zeros, while another program changed the same page through a mapping.
**Cause.** The kernel drops a page before it sends a write that bypasses its cache. The mapping read the page again before that write was staged, and later wrote it back whole.
**Fix.** The node remembers the bytes of the last writes that bypassed the cache until the kernel reads them anew, and leaves those bytes out of any page that is written back (`fs/src/pages.rs`). That covers appends too.
**Test.** `tests/defects/saves/mapping-undoes-synced-writes.sh`, which failed before and passes now. In Rust: `mappings::a_page_that_was_read_before_a_write_past_the_cache_does_not_undo_it`.
**Cost.** A file that is both mapped and written past the cache has its pages read again more often.
**Review.** An independent review tried bursts of 100 writes beside a mapping, and a page for each of three nodes, which held. Writes on another node did not:
see [mapping-undoes-another-nodes-writes](mapping-undoes-another-nodes-writes.md).
