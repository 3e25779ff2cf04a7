# An editor that only opened the new version overwrote it with no copy
Status: fixed

**How it showed.** A program probed the file with `open(O_RDWR)` before it saved, as HDF5 does, or truncated through `O_APPEND`.
**Cause.** Opening counted as having seen a version, and an appending handle had no basis.
**Fix.** Only a read counts. See [Saving files that stay open](../open-files.md).
**Test.** `tests/defects/wrong-answers/stale-editor-missed.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `editors::opening_the_new_version_without_reading_it_is_not_seeing_it`.
**Cost.** Such an open drops the kernel's pages of the file.
**Review.** Run: 34 ways of reading, probing and saving, on one node and on three. 29 kept the unseen version as a copy. It was only in the history after a read beyond
the end, `posix_fadvise(WILLNEED)`, reading back one's own append, renaming the file away and back, and another program's write at the end by offset.
