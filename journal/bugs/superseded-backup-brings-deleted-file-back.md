# A superseded backup delivered a file that had since been deleted
Status: fixed

**How it showed.** The audit's seeds 716 and 722 had needless copies and deleted files after a busy backup of superseded nodes, with links up. Their records were not kept. This story, and
[the next](restored-site-repeats-draft-while-catching-up.md), were found by reading, and each does that on a fleet.
**Cause.** The receiver asked for every draft whose bytes it lacked, which it does whenever a file was saved over or deleted before it was fetched. It also asked for all if any save of that site's was on its way.
And the sender sealed all of them if its first attempt failed.
**Fix.** The receiver goes by [whether anything has been lost](restored-site-drops-draft-of-dismissed-loss.md), and gives saves that are on their way 15 s to arrive (`needed` in `wan/src/delivery.rs`).
A failed attempt seals nothing. `hawser site rescue` has always included drafts.
**Test.** `tests/defects/recovery/superseded-backup-brings-deleted-file-back.sh` failed before, and passes now.
**Cost.** A delivery can begin 15 s later.
**Review.** Run with the file deleted, saved over or moved at the office, renamed aboard, forgotten by the fleet, and with the primary away. Nothing came back, and there was no copy.
