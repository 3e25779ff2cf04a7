# With previews, a site kept a save or a copy that the simulator expected to be gone
Status: fixed

**How it showed.** Seeds 1099515025430 and 1099515021536. In both a delete gives way to another site's move, as the rules say, and all sites come to agree.
**Cause.** The checker was wrong twice. In the first seed the file showed at its new place during the unlink, and its new inode was taken for the unlinked one. `a-file-that-outlives-its-delete-is-saved` does the same with no preview.
In the second, the delete of an unread version left a conflict copy, which was overwritten before it was logged. The ledger follows bytes, and took the original for overwritten too.
**Fix.** An inode that shows after an unlink was not unlinked, so a save to it must succeed. Bytes that an unlink has copied may outlive the copy, but only in a file with a `move-delete` record.
**Test.** It went [with previews](../previews.md#why-they-went). Commit 46573afe has it.
