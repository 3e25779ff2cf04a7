# Restoring a backup that was taken just after a change makes that change again
Status: fixed

**How it showed.** A backup held a rename as a draft. The file was then deleted, the site was restored, and the file came back with a `move-delete`
record. Nothing was lost.
**Cause.** A site cannot tell a restore from a crash, so it sealed its drafts again. To the rules that is a second site making the change.
**Fix.** The site finds out before it seals (`tree/src/local/doubt.rs`). It numbers the changes to its drafts, and each entry says up to which number they are
sealed. That stays in the origin's row, so it outlives truncation and comes with an adopted state. After a cold start the drafts are *in doubt*: shown, but not sealed. One that a
returning entry covers is dropped, once what replaced it has landed. The others are sealed when the peers hold no more of the site's own entries.
[Withdrawing](../lost-saves.md#withdrawing-has-gone) guessed from the files which change was a twin, and lost three saves. This goes by the site's own signed word, and removes nothing from
the log. If any bytes turn out to be lost, every draft is sealed.

A draft is still sealed twice where the site cannot wait or cannot find out. [docs/site.md](../../docs/runbooks/old-disk.md#changes-that-a-backup-has-caught) lists those cases. Not sealing
there would keep a save that a crash had caught from the fleet.
**Test.** `tests/defects/admitted/busy-backup-brings-deleted-file-back.sh` failed before, and passes now. `backups::*` in `crates/sim` has variants, and the cases in which
a draft must be kept. Three tests in `saves` had demanded the second sealing. `superseded-site-keeps-its-last-save.sh` holds superseded nodes to ending their doubt.
**Cost.** The data format and the version of messages have changed. An entry has three more bytes on a link, before compression. After a crash of all its nodes, a site's last changes leave
when it has heard the primary, or 3 s after another link is up. Until then they count as unsent, and `hawser wait` waits for them.
**Review.** Run: a backup with two open files and a save by renames, whose later versions had reached the office without their bytes. All three came back. So did the commits of
36 open databases, whether or not they had been closed after the backup.
