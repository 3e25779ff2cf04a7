# An archived database blocks its successor
Status: fixed

Found by an independent test of earlier fixes. A program that read its renamed database got an I/O error from the new one.

**Cause.** Any lock of an outdated connection kept its whole process from the journal.

**Fix.** Only an exclusive lock does, since SQLite changes no journal without one.

**Test.** `clients/archived-database-blocks-its-successor.sh`.

**Cost.** None.
