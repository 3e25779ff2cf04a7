# A database that loses its name before its log is copied in is shown without that log
Status: open

**Found by** the author of [the notes on logs](../database-logs.md). A guess by a timer mended it for a while, and a tester showed that the guess could write a log into the wrong side.
**How it showed.** The crew copy a database in, another site's version takes the name, and then they copy the log. Their conflict copy lacks the log's commits, or shows half a transaction.
**Cause.** Nothing in a log proves which database it is for. So it names no version, and is listed as a copy.
**Fix.** None. Refusing to open either side while such a log is listed would trade the wrong answer for a refusal. By hand: move the log beside the database before opening that.
**Test.** `tests/defects/clients/conflict-copy-lacks-log-that-was-copied-late.sh`, which is expected to fail. It has the first verdict of `database-loses-its-name-before-its-log-is-copied`, which now demands the listed log.
