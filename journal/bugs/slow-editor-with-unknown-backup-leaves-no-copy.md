# A slow stale editor leaves no copy if Hawser does not know its backup's name for one
Status: open

**How it showed.** It is what is left of [slow-stale-editor-leaves-no-copy](slow-stale-editor-leaves-no-copy.md). An editor renamed a version that it had not seen to `hull.previous`, paused, and put
its own in place. There was no copy and no record, and its next save replaced the backup. `hawser history` had the version, under the backup's name.
**Cause.** By reading: a rename to a name that `is_backup_of` (`tree/src/local/replace.rs`) does not know is sealed as a move, and `keep_removed_version` brings back only what was deleted.
**Fix.** None has been tried. A copy after every such move would also be made when a program puts a file aside on purpose and starts another, as when it rotates a log.
**Test.** `tests/defects/saves/slow-editor-with-unknown-backup-leaves-no-copy.sh`, which is expected to fail. Its control calls the backup `hull.bak`.
**Cost.** None.
