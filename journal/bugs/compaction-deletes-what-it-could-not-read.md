# Compaction deleted a pack with a blob that it had not copied
Status: fixed

**How it showed.** A few bytes of a small file read wrongly while its pack was rewritten. The pack was deleted, and the file with it.

**Cause.** `compact` copied what a scan could decode, and never compared that with the index.

**Fix.** If it has copied anything but what the sweep counted as live, it looks in the index for blobs that are still in the pack. Those count as
damaged, and the pack stays. A pack that cannot be read at all no longer ends the round for the others.

**Test.** `tests/defects/bytes/compaction-deletes-what-it-could-not-read.sh` failed before, and passes now. Also
`a_pack_stays_while_a_blob_in_it_cannot_be_copied`.

**Cost.** A pack with damage that cannot be repaired keeps its space, and costs a walk of the index in each round.

**Review.** An independent review read `reclaim.rs` and ran one variant, with the pack cut short in the middle of the live file for 12 s. The file stayed whole. Packs in a bucket were not tried.
