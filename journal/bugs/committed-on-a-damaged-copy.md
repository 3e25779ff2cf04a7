# A file was `committed` on a copy that had rotted
Status: fixed

**How it showed.** The primary had the bytes of a deleted file, one of them rotten. A vessel saved the same content, and it was committed without a
good copy ashore.

**Cause.** A blob counted as held if the index had it. Nothing was read.

**Fix.** Before a node counts toward a content's majority it reads the records that it had already (`vouch` in `site/src/bytes/pull.rs`), and repairs
what is bad. A version from another site lands only then; it waits for the repair without holding others up. Not read are packs in a bucket, and the
unchanged parts of a file of over 4 MiB that is edited at this site, which were vouched for with the earlier version.

**Test.** `tests/defects/bytes/committed-on-a-damaged-copy.sh` failed before, and passes now. Also
`a_neighbour_does_not_vouch_for_a_save_with_a_copy_that_has_rotted`.

**Cost.** A site reads all of each version that it lands, however small the edit. A version with a chunk that no site can supply stays incoming.

**Review.** An independent review read `vouch` and ran one variant: 8 MB, with another ending, so that the two files share chunks but not their content. The primary had a good copy.
