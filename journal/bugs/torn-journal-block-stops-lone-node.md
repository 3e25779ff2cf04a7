# After a power cut a site's only node never starts again
Status: fixed

Found by an independent test of a site's nodes. The disk had kept a later block of the metadata's journal, and not an earlier one within the same row.

**Cause.** Only a batch that could not be parsed was taken for a torn end. One that failed its checksum was damage.

**Fix.** `check_journals` ends the last journal before a batch that fails its checksum and has a sector of zeros. The site log supplies the rest, or the start is refused as before. What is cut off is kept beside the journal if there is room. The content index gets the same.
The other files were read for the same mistake: the site log and the packs allow for holes, and the identity and the markers are replaced by a rename, or mean the same when empty.

**Tests.** `site/torn-journal-block-stops-lone-node`, and `any_unwritten_sector_leaves_just_the_batches_before_it`.

**Cost.** A start reads and hashes the journals once more.
