# A database that is restored by name lacks the log that was copied in with it
Status: open

**Found by** a tester, with real SQLite in both modes.
**How it showed.** A database is copied in with its log or hot journal, and both are deleted. `hawser restore` of the database exits with 0 and names no log. A query then lacks a commit, or shows half a transaction. `backup restore` does bring the log.
**Cause.** `own_log` in `node/src/restore/choice.rs` takes only a log that SQLite has written in the tree, although the note on a copied log names its version too.
**Fix.** None has been tried. It could take any log whose note names the version, and that was deleted with it.
**Test.** `tests/defects/runbooks/restored-database-lacks-its-copied-log.sh`, which is expected to fail.
