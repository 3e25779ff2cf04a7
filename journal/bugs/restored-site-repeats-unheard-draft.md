# A restored site that cannot learn of its past makes a change a second time
Status: tried and failed

**How it showed.** It is what the checker's `may_be_doubled` and the simulator's `in_doubt` still excuse. A primary was restored from a busy backup while it was cut off, and a deleted drawing came back. Nothing is lost.
In the audit's seed 716 superseded nodes did so with their links up, which left two copies and a deleted file. Which of the cases that was has not been traced.
**Cause.** A site cannot tell a restore from a crash. [docs/site.md](../../docs/site.md#changes-that-a-backup-has-caught) lists the cases in which it seals a draft without having found out.
**Fix.** Three parts are fixed: [drafts wait for word](busy-backup-brings-deleted-file-back.md), [also on superseded nodes](superseded-backup-repeats-its-saves.md), and
[a save on top of one is made good](restored-site-copies-draft-that-it-overwrites.md). For the rest, the site would have to wait for every member, and keep a save that a plain crash had caught from being committed for as long as a vessel is away.
Taking the second change back afterwards was tried, and [lost three saves](../lost-saves.md#withdrawing-has-gone).
**Test.** `tests/defects/recovery/restored-site-repeats-unheard-draft.sh`, which is expected to fail.
**Cost.** None.
