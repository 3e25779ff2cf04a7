# A reader got the error of another program's mapping
Status: fixed

**How it showed.** On a full disk the `close` of a read-only descriptor failed with `ENOSPC`.
**Cause.** The node refused a page that the kernel wrote back, and the kernel hands such an error to whoever next closes the file.
**Fix.** Since 11c8d10 such pages need no room while they fit in memory. Now no write-back is refused to the kernel at all: the node gives the error to the handles that may have mapped the file.
**Test.** `tests/defects/audited/full-disk-fails-a-reader.sh`, which was written to show it at 0e48e28, held before this change too, and holds now. In Rust: `mappings::a_page_that_is_refused_fails_all_who_may_have_mapped_it_and_no_reader`.
**Cost.** Those descriptors report the error until they are closed, where the kernel reported it once.
**Review.** Run with a reader that maps the file. It got no error. One that calls `fsync` gets `ENOSPC` while the writer's pages are refused, as it could on a local disk.
