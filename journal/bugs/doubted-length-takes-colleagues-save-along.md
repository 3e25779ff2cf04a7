# A returning Samba client that only sets a file's length takes a colleague's save out of it
Status: fixed

**Found by** a tester of the clients and connectors.
**How it showed.** After a broken overwrite the client lengthened the file and set the old length again. A colleague saved a record, and the client closed. No call failed, and the record went to a conflict copy. If the client leaves the greater length, its close fails, and the record goes all the same. This is a regression from 0.3.0.
**Cause.** From reading: a handle that `is_doubted` cannot be finished, though `refuse_if_in_doubt` lets its close pass. Its release sets aside all that the file has got since, whoever saved it.
**Fix.** A flush or close that finds the old length ends the doubt. So does another handle's later write, and the new length then stays, as on any server.
**Test.** `tests/defects/desks/doubted-length-takes-colleagues-save-along.sh`.
