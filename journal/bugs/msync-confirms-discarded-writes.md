# `msync` succeeded for pages that had been thrown away
Status: fixed

**How it showed.** A second program closed its mapping on a full disk. The first one's changes were gone, and its `msync`, `fsync` and `close` succeeded.
**Cause.** The kernel writes pages back through any one handle that maps the file, so the node took them for that handle's alone.
**Fix.** Since 11c8d10 such pages stay staged while any handle that could have mapped them is open. That left the other ways of losing them: a lost lock, a refused save at an unlock, a refused write-back. Now each fails every such handle (`fail_mappings`).
**Test.** `tests/defects/saves/msync-confirms-discarded-writes.sh`, which was written to show it at 0e48e28, held before this change too, and holds now. In Rust: `mappings::a_page_that_is_refused_fails_all_who_may_have_mapped_it_and_no_reader`.
**Cost.** A descriptor that is open for reading and writing gets the error even if it mapped nothing: the kernel does not say.
