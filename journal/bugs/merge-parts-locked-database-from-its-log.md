# A merge of directories parted a locked database from its log
Status: fixed

**How it showed.** Two databases of one name were in use when their directories merged. A new connection failed, and the commits in one log ended in no database.
**Cause.** Each name was given back to its locked holder by itself. So a log could go to the other database, or lose its name for that one's sake.
**Fix.** The databases' names are settled first. One that loses its name takes its companions along, beside its conflict name, until its locks end and it has been cleared up (`tree/src/locked_names.rs`).
**Test.** `tests/defects/admitted/merge-parts-locked-database-from-its-log.sh`, which failed before and passes now.
**Cost.** None known. A conflict name that leaves no room for `-wal` takes no log along.
