# At a site restored from a very old backup, keeping a forgotten file removes the other too
Status: fixed

**How it showed.** Simulator seeds 7900002853 and 7900001294, `NoLostSave`, by the check that what was kept is still there. In the first, nothing was
left under the name; what was deleted is in the history.
**Cause.** A move or a `Keep` of a forgotten file does nothing, while the deletes that go with it apply.
**Fix.** The site notes each version that it moves or keeps (`tree/src/choice.rs`). If it then finds that version forgotten and its branch gone, it saves the bytes
as a new file where they were shown, in the same command. It does not if that entry comes before what the site has acknowledged: the backup had it, and the deleter saw it. The new file is
private if a directory above it has been opened up since. Pinning a forgotten version now does nothing: it had given the copy's name to the original.

Renaming a forgotten *copy* of a file that still lives renames that file too, since nothing says which fork the version was on. Both are then kept.
**Test.** `tests/defects/history/old-backup-keeps-forgotten-file-in-vain.sh` failed before, and passes now. `reclaiming::a_forgotten_*` in `crates/sim` has variants.
`a_restored_site_keeps_what_it_saves_on_forgotten_files` had demanded that a moved file vanishes.
**Cost.** The data format and the version of messages have changed. A file that was moved here has some 30 more bytes in its row, and a move writes that row once more.
**Review.** Read. Run only at a site that is also superseded, where it failed: see [superseded-site-moves-forgotten-file](superseded-site-moves-forgotten-file.md).
