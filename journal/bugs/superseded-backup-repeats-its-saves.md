# A superseded backup delivered saves that the fleet had long had
Status: fixed

**How it showed.** In the audit's seed 704, as five needless conflict copies. A site was restored from a busy backup of nodes that had since been replaced. Nothing was lost.
**Cause.** No entries come back to superseded nodes, so they sealed all their drafts in doubt without asking.
**Fix.** The receiver of a delivery judges those drafts by its own log (`wan/src/delivery.rs`). One is sealed unless the log covers it, the receiver has its bytes, no save of that site's is still without its bytes, and none near it
has been lost. If the attempt to deliver fails, all are sealed as before.
**Test.** `tests/defects/audited/superseded-backup-repeats-its-saves.sh` failed before, and passes now. `superseded-site-keeps-its-last-save.sh` has a draft that must be delivered.
**Cost.** Two more messages in a delivery, so their version has changed.
**Review.** At first the receiver went only by the records of lost saves, so once those were dismissed, saves that only the backup had were not delivered. It now needs the bytes
themselves (`tests/defects/recovery/dismissed-loss-hides-backups-save.sh`). That [asked for too much](superseded-backup-brings-deleted-file-back.md), and both kinds of restored site now go by [a mark that outlasts the record](restored-site-drops-draft-of-dismissed-loss.md).
**Second review.** Run after that: the case that found it now delivers all three of its saves, and a crashed old disk delivered the commits of 36 open databases.
