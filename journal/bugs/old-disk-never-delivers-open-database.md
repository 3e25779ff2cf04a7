# An old disk that had crashed with a database open never delivered its commits
Status: fixed

**How it showed.** In an independent review of [old-disk-apart-confirms-saves-in-vain](old-disk-apart-confirms-saves-in-vain.md). Its alarm said for good that files were still open.
**Cause.** Such a node unmounts at once, which ended its file system, and with that the task that clears up the databases of programs that have gone.
**Fix.** The file system lives until the delivery is over (`node/src/serve.rs`), and [may clear up](superseded-site-sends-log-without-database.md).
**Test.** `tests/defects/locks/old-disk-never-delivers-open-database.sh` failed before, and passes now.
**Cost.** None known.
**Review.** Its change was run with [the other's](superseded-site-sends-log-without-database.md), with a crash during the delivery. An old disk that meets its own neighbours was only read.
