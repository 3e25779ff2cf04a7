# Extended attributes spent a full disk's reserve, and the node stopped
Status: fixed

**How it showed.** A user wrote until `ENOSPC` and then set attributes. Root could delete nothing, and after a restart nothing could be read.
**Cause.** Attributes were not checked against free space.
**Fix.** They need room as bytes do, or come out of an allowance for each user. See [the full disk](../full-disk.md).
**Test.** `tests/defects/wrong-answers/attributes-wedge-node.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `limits::attributes_names_and_empty_saves_leave_enough_of_a_full_disk_to_delete`.
**Cost.** `setxattr` is refused on a full disk.
**Review.** Run on a full disk: large access lists, long links and small saves were refused in time. Deleting or emptying files that had large attributes stopped the
node, and so did locks: [deleting-attributes-wedges-node](deleting-attributes-wedges-node.md), [lock-ranges-wedge-node](lock-ranges-wedge-node.md).
