# One sector of a pack that could not be read kept a node from starting
Status: fixed

**How it showed.** `save-repeated-after-failed-sync-is-lost.sh` could not be tried, at first only once: its node did not start again. On some kernels ext4 gives `EIO` for the blocks
of a write that failed, once they have left the cache. A bad sector does the same. The node's advice, `hawser reset`, would have dropped its unsent saves.
**Cause.** A start reads the packs that the index lacks, each in one piece. After an error it threw the index away, and met the same error in making it again.
**Fix.** A scan passes over sectors that cannot be read (`content/src/packs.rs`). As the error may pass, such a pack gets an `.unread` file, and so does one with a list that
was left out for it. Those are never reclaimed, and each start scans them again.
**Test.** `tests/defects/nodes/bad-sector-stops-node.sh` showed it before, and holds now.
**Cost.** A pack with a lasting bad sector keeps its room on the disk, and is read at each start. A new data format.
**Review.** Run with the pack's first sector bad and no index: the node started, kept the pack through two sweeps, and had the file once the sector could be read. The rest was only read.
A bad sector in the index, the rows or the site log was not tried.
