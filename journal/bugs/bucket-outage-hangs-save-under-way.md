# A bucket's outage hung a large save that was under way
Status: fixed

**How it showed.** A large new file is being written when the site's S3 cluster goes down. Its `fsync` and `close` hang until the cluster is back, on an almost empty disk. docs/operations.md, "Content in an S3 cluster": "Saves go on until its disk is full", and only older files wait.
**Cause.** A large file is stored in pieces, and its save reads their lists and ends to join them. Their packs had moved to the bucket.
**Fix.** Once half a megabyte has been written to a file, all packs from then on stay on the disk until it is closed (`Stay`, in `content/src/offload.rs`). Lists and ends of pieces that only older packs have are stored again. Packs that stay never take more room than they leave, and go at once if a call needs it. So a save can still wait if its file is larger than half the free disk, or builds on an older file's bytes.
**Test.** `tests/defects/bytes/bucket-outage-hangs-save-under-way.sh` failed before, and passes now. `pieces_are_joined_without_the_bucket_even_if_it_had_their_bytes_already` and `packs_do_not_stay_when_their_room_is_wanted` pass.
**Cost.** While such a file is open, up to half of the free disk holds packs that would have moved. Saving known bytes again stores about 3% of them twice, until they are reclaimed.
**Review.** An independent review read the change and found no fault. It ran no variants.
