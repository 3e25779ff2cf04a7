# Keeping the copy corrupts an open database
Status: fixed

Found by an independent test of earlier fixes. A connection to the original went on to write the kept copy's log.

**Cause.** Only a file that had been written counted as in use.

**Fix.** Settling does not replace or delete a locked file that has a log, an index or a journal.

**Test.** `clients/keeping-copy-corrupts-open-database.sh`.

**Cost.** Its programs must close first.
