# On busy disks a commit of SQLite took over 10 s
Status: fixed

**How it showed.** As `NoWaiting` in the promise checker's short seeds, in whole runs of the tests. Each such wait was an insert into a database with a rollback journal.
**Cause.** Sixteen rounds of the site log one after another, nine of them for locks, and another for each lock that was refused. On busy disks a round takes half a second.
**Fix.** Steps of locking share rounds, a refusal takes none, and an unlinked journal is not released. [The design](../rounds-of-a-commit.md) has the figures. Eleven rounds stay, so disks that are slow enough still break the limit.
**Test.** `tests/defects/locks/sqlite-commit-takes-sixteen-rounds.sh` counts the rounds.
**Cost.** A program that locks SQLite's bytes by hand may be refused for 0.2 s by a range that no connection has asked for. A refusal is quicker, so a busy timeout no longer lasts several times what it says on a slow site.
