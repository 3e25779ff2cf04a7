# A site that is restored from the middle of a save moves the committed drawing to its backup's name
Status: fixed

**How it showed.** [lost-saves.md](../lost-saves.md#withdrawing-has-gone) admitted it, for a backup's name that Hawser does not know. A script with `plan.prev` showed it at e917f73:
no site had `plan.dwg` any more, and the new drawing was a conflict copy of `plan.prev`. Nothing was lost.
**Cause.** As in [busy-backup-brings-deleted-file-back](busy-backup-brings-deleted-file-back.md): the first rename was still a draft on that disk, and was made again.
**Fix.** That bug's.
**Test.** `tests/defects/admitted/restored-site-moves-drawing-to-its-backup.sh`, which failed before it, and holds now.
**Cost.** As there.
