# The loss of any save makes a restored site repeat all that its backup had caught
Status: fixed

**Found by** the checker's short seed 1, in CI. The rule behind it was known, as the cost of [an earlier fix](restored-site-drops-draft-of-dismissed-loss.md).
**How it showed.** `hawser restore` brought a deleted `plan.dwg` back, and 4 ms later the site's disks were copied. The file was saved three more times. After the disks were put back, every site had the restored version as a conflict copy.
**Cause.** Two things met.

1. A restored file lingered as a draft for 250 ms, like a program's temporary file. So a backup could catch it.
2. A draft in doubt was dropped only if nothing at all had been lost since the backup. Here eight notes were missing, of which only word had left the site. A busy site that loses its disks nearly always loses such saves,
   so the exception was the rule: every caught save was sent again, and no repeat was taken back. The checker lets one copy pass for a caught save, but none for a restore.

**Fix.** A restore seals its files at once. After a loss, a caught save is dropped or taken back if the log shows that it has come to no harm (`tree/src/local/last_bytes.rs`). It is still sent again if:

- a missing version, or one that would stand in for it, has its bytes;
- its own file has or had a missing version, or was deleted before the primary had it;
- the entry that saved its file also made a version that is missing;
- its file has no save from after the backup, and no version from after the backup has been forgotten yet.

| Option | Why not |
|---|---|
| Have the checker count a restore as a save | Its written rule would allow that, but the copy is needless |
| Only seal a restore at once | It ends this one way. The second story below still left nine files, a database among them |
| Demand the very same bytes in the file's history | Tried. A save that is overwritten within its draft is never logged, and an open log's bytes are only a beginning |
| Keep a draft only if its own file or its bytes are missing | `mv f g`, a new `f` and a save of `g` can be one entry. If `g` is lost, the draft has all that is left of it |

**A wrong guess.** We expected the [empty copy](restored-site-leaves-empty-copy-of-finished-save.md) again. This one held a whole version.
**Cost.** None stored or sent. After a loss, each look at the drafts in doubt reads the list of missing versions.
A file that was copied and then deleted no longer comes back if only the copy is lost, just as if the backup had been made a moment later.
**Left.**

- Until history from after the backup has expired, any loss still brings back a caught temporary file, and a caught `.bak` as a copy. They were never logged under their ids, so nothing tells where their bytes went.
  The timestamp of the first entry that covers the draft would tell, but only the last word of each life is kept.
- The receiver of a delivery has no files of the draft to look at, and goes by the old rule.
- If a backup catches a document renamed aside and its successor open but empty, and the old version is then forgotten, the simulator's reference disagrees with a trial sealing of that draft. It did so before this change,
  and without a loss. A real fleet ends right: that is `opened.dwg` in the second story.

**Tests.** `tests/defects/recovery/unrelated-loss-repeats-caught-saves.sh` and `backup-catches-every-kind-of-save.sh` both showed before. In the simulator, `backups::the_loss_of_another_file_is_no_reason_to_repeat_a_save`
and the two tests after it, of which the last demands that needed bytes stay.
