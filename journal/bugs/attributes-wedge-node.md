# Extended attributes spent a full disk's reserve, and the node stopped
Status: fixed

**How it showed.** A user wrote until `ENOSPC` and then set attributes. Root could delete nothing, and after a restart nothing could be read.
**Cause.** Attributes were not checked against free space.
**Fix.** They need room as bytes do, or come out of an allowance for each user. See [the full disk](../full-disk.md).
**Test.** `tests/defects/wrong-answers/attributes-wedge-node.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `limits::attributes_names_and_empty_saves_leave_enough_of_a_full_disk_to_delete`.
**Cost.** `setxattr` is refused on a full disk.
