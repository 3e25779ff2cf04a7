# A site that was restored with a preview brought the file back after it had been deleted
Status: fixed

**How it showed.** By reading, and then in stories. A site is backed up with a graft, and adopts it. The file is deleted. Once restored, the site adopted it again. Or the original's entry came, and the echo that should have met it was gone with the disk.
**Cause.** An adopted version took a fresh serial, so nothing in the backup could name it.
**Fix.** It takes the graft's number, which the backup has. A cold start notes the grafts. If entries of its own come back with such a version, the site drops the graft and keeps an echo again. If the graft has reached the log by then, it is deleted like
[any repeat](restored-site-leaves-needless-copy.md), with the same limits. A previewed folder goes too, if it is empty and its twin was removed (`tree/src/ahead/again.rs`).
Two other ways were judged from the code. A search by name and bytes misses a file that has moved. Having entries say that all grafts are settled, as they do of drafts, would hold that word back for as long as a vessel is away.
**Test.** It went [with previews](../previews.md#why-they-went). Commit 46573afe has it.
**Cost.** A row for each file's graft at a cold start. If the twin has been forgotten, nothing tells it from one that never was, so the file is kept.
