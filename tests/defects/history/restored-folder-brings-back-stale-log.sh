#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: A project is imported with an SQLite database and its log. Its program commits 20 rows and closes it, which removes the log. The folder is deleted
#   by mistake, and restored. The old `-wal` comes back with the newer database, and the next reader writes it over the 20 commits. P7, P32.
# Cause: crates/node/src/restore/choice.rs, `contents`, takes a log for stale only if its database was saved after it went. SQLite writes the database
#   first and removes the log then, so that is not so after any ordinary close. Only the `-shm` file is left out.
. "$(dirname "$0")/../lib.sh"

sites bergen
P=$(mnt bergen-1)/project
sql() { timeout 30 python3 -c "import os, sqlite3; db = sqlite3.connect('$1/parts.db', isolation_level=None); $2"; }
mkdir "$T/project"
must sql "$T/project" "db.execute('pragma journal_mode=wal'); db.execute('create table parts(a)'); db.execute('insert into parts values(1)'); os._exit(0)"
# In the control no log is imported.
! control || must sql "$T/project" "db.execute('select * from parts').fetchall(); db.close()"
must on bergen-1 import "$T/project" --to "$P"
sleep 3
must sql "$P" "[db.execute('insert into parts values(zeroblob(3000))') for _ in range(20)]; db.close()"
sleep 3
must rm -r "$P"; sleep 3
on bergen-1 restore "$P"
must test -s "$P/parts.db"
rows=$(sql "$P" "print(db.execute('select count(*) from parts').fetchone()[0])" 2>&1)
[ "$rows" = 21 ] && holds
shows "after the restore the database has $rows of its 21 committed rows"
