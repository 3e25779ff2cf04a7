# A move just before a rename arrives leaves the backup open
Status: fixed

**Found by** a tester of [the fix for a backup that is closed again](backup-is-closed-again-by-later-rename.md), which brought it back. 0.3.0 closes no backup at all.
**How it showed.** One site renamed files to `.old`. Another moved them into a closed folder, in the seconds before it heard of that. Their backups stayed readable.
**Cause.** `word_on_backups` asks what the site knows when the draft is sealed. By then the rename has arrived, so the entry says `Besides` of a backup that the mover never saw.
**Fix.** An entry does not say `Besides` of a file that the rename has deleted, since nobody could have changed that knowingly.
**Left,** by reading: if the rename's delete has given way to an earlier change, a change that is still a draft counts as made in the knowledge of it.
**Test.** `tests/defects/mended/move-just-before-rename-arrives-leaves-backup-open.sh`.
