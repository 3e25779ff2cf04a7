# File named journal is overwritten without record
Status: fixed

**Found by** a tester, at a7fbd9a3.
**How it showed.** The vessel keeps two text files, `dive` and `dive-journal`. There is no database. The office copies an old `dive-journal` over the vessel's, unread. That leaves no copy and no lasting record, so the vessel is told nothing, and once the history has gone no site has the day's entries. In the control the file is called `dive-diary`, and a lasting record keeps them.
**Harm.** Lost data.
**Cause, by reading.** Crates/tree/src/local/unread.rs:92-95, `is_work`, goes by the names alone. It exempts any `NAME-journal`, `NAME-wal` or `NAME-shm` beside a file `NAME`, whatever is in either, and likewise a file of any size with a lock file's name.
**Fix.** A companion is exempt only beside a file with the size of a database, and a lock file only up to 4 KiB, or if it has the name of vim's swap file.
**Test.** `tests/defects/checked/file-named-journal-is-overwritten-without-record.sh`.
**Cost.** None. The tree has no bytes to look at, so a file whose size is a multiple of 512, or 0, still passes for a database.
