# A new database's journal emptied another site's of the same name
Status: fixed

**Found by** an independent test of the clients.
**How it showed.** A program was ended in its first commit. The next query rolled its journal into the database that had arrived meanwhile.
**Cause.** The site left a hot journal alone if its database was empty.
**Fix.** It removes that journal, as SQLite would.
**Test.** `tests/defects/clients/new-databases-journal-empties-its-namesake.sh`.
**Cost.** None.
