# A crash undid a synced delete if the name was then made again within 2 s
Status: fixed

**Found by** an independent test of a suspicion.
**How it showed.** A job deleted yesterday's result and synced the directory. It opened the new result, and its node was killed. Yesterday's result was back under the name.
**Cause.** A file that refills a name within 2 s is half of a rewrite, and the delete was undone with it. The sync of a directory did nothing.
**Fix.** It now confirms what its user has taken from names there (`confirm_removals`). Another user's sync does not count, or it could cost an editor its last whole version.
[Two variants](crash-undoes-synced-removals.md) were fixed later.
**Test.** `tests/defects/suspected/crash-undoes-confirmed-delete.sh`.
**Cost.** The sync of a directory waits for a majority, and takes a round of the site log if it confirms anything. One new command.
