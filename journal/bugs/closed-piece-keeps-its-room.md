# A save is refused while packs keep room that they do not use
Status: fixed

**Found by** `deleting_frees_a_full_primary_while_a_vessel_is_away`, which failed in 3 runs of 60: "only 29 files fitted", and once 27.
**How it showed.** A script filled that disk over and over, and listed each file's length and blocks at the refusal. With 126.4 MiB in the packs, they had 130.9 MiB of blocks. Packs of 0.7 and 1.3 MiB had 2 MiB each.
**Cause.** A granted write on a full disk makes a piece of 2 MiB the next pack. As soon as compaction has freed something, long runs are stored in batches of about 1.4 MiB. One that does not fit closes that pack, which keeps the rest of its blocks.
A sweep goes by lengths, so it never sees them. The longer compaction trails the writer, the more pieces go that way, which is why it took a loaded machine. A restart left the rest of a piece too.
**Fix.** Closing a pack frees the blocks beyond its end, and so does the next start (`trim` in `reserve/src/lib.rs`).
Reading found a second way to a needless refusal. A grant gave up if the room that its search had found was taken before it looked again, though compaction was still freeing more. It now gives up only when the search does. That window is microseconds, and no test shows it.
**A wrong guess.** The two reclaimings in the log, of 116 MB and 1 MB, suggested that deleted files had been kept. No refusal in 230 fillings had any.
**The larger disk.** Since parity the test's disk has 7 MiB more, of which parity takes 5.1. The rest made the failure rarer, and did not end it.
**Cost.** One `fstat` for each pack.
**Test.** The two in `content/src/granted.rs`.
