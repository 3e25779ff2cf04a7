# A database that was open in a backup got a conflict copy with the same bytes
Status: fixed

**How it showed.** Seed 1 of `fleets::short_seeds_keep_every_promise` broke `NoNeedlessConflict` in two of five runs, with an `edit-edit` copy of
`own/terne/books/wal/rows.db`. In the record that was kept, both files had the same 24,576 bytes. One had mode 644, and the copy 600.
**Cause.** A reader had the database open at the backup, so its last commits were still in its log. They were copied in when it was closed, and again after the
restore. Equal files merge, but that seed sets the retention to nothing, so the fleet had forgotten the version that both were made from. A save on a forgotten
version is private to its author, and files with different rights do not merge. Any file that was open in a backup could do the same.
**Fix.** Such a save takes the rights of a version that the same site has saved with the same bytes at that place (`tree/src/forget.rs`). Nobody can read
anything that they could not before.
**Test.** `reclaiming::a_file_that_was_open_on_a_backup_is_shown_once_though_its_earlier_version_is_forgotten` in `crates/sim` failed before, and passes now.
**Cost.** A rule has changed, so all sites must run this version.
