# A database that is renamed while open leaves its commits behind
Status: fixed

An independent test of the mount, SQLite and Samba found it. A database that was built with `synchronous=off` and renamed before its close was empty on other nodes, and for good after a crash.

Cause: `save_staged` passed over a database's files.

Fix: it saves the journal or log and then the database, within the database's turn.

Cost: up to three saves at such a rename.

Test: `tests/defects/clients/renamed-database-leaves-commits-behind.sh`.
