# A restored site that could not learn of its past brought a deleted file back, unnoticed
Status: fixed

**How it showed.** A primary was restored from a busy backup while it was cut off, and a new drawing that had since been deleted came back. The audit's seeds 716 and 722 had it with links up.
**Cause.** A site cannot tell a restore from a crash, and cannot wait for every member. [docs/site.md](../../docs/runbooks/old-disk.md#changes-that-a-backup-has-caught) lists the cases in which it seals a draft without having found out.
With links up the causes were [a superseded site's delivery](superseded-backup-brings-deleted-file-back.md) and [a loss that was none](restored-site-repeats-draft-while-catching-up.md).
**Fix.** The site notes each new file that it seals in doubt, with the id that the file had before (`tree/src/local/repeat.rs`). If the life that made the draft later turns out to have sealed it, and that very file was deleted or
never reached the log, it deletes the repeat. Unlike [withdrawing](../lost-saves.md#withdrawing-has-gone) it compares no files to find a twin, and it asks all that dropping the draft would have asked.
A repeat stays if anybody has changed or kept it, or if anything has been lost. Repeated renames, and saves of files that existed or live on, [came later](restored-site-leaves-needless-copy.md).
**Test.** `tests/defects/recovery/restored-site-repeats-unheard-draft.sh` failed before, and passes now. `backups::a_new_file_that_is_sealed_twice_*` and `backups::a_repeat_*` in `crates/sim` have variants, and the cases in which it must stay.
**Cost.** One more row, so the data format has changed. The file shows until the restored site has heard. Only the last 256 such files are noted.
**Review.** Read, and run with the file changed at the restored site, at once or 14 s after its start: appended to, overwritten, saved again with equal bytes, replaced or made anew with equal bytes and time,
touched, given a mode or an attribute, or held open or locked until after the link was back. Most of those were also run with a crash, and with a second restore, in between. No save was removed, nor was an equal file of another site.
A repeat that had only been renamed and renamed back was deleted.
