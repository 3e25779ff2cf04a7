#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: An imported database has 20 commits that are only in its `-wal` file. All its files are deleted by mistake. The user restores the database by name, and
#   then the rest of the folder. (A restore that was interrupted and is run again, or a delete of the log alone, is the same.) The log is left out: the database is
#   said to have "gone on without it", which is false, and the user is told not to restore it. The 20 commits are missing. P32, history.md ("can be run again").
# Cause: crates/node/src/restore/choice.rs, `contents`, takes any log for stale if a file has its database's name, though that has the very bytes that the log was beside.
. "$(dirname "$0")/../lib.sh"

sites bergen
P=$(mnt bergen-1)/project
sql() { timeout 30 python3 -c "import os, sqlite3; db = sqlite3.connect('$1/parts.db', isolation_level=None); $2"; }
mkdir "$T/project"
must sql "$T/project" "db.execute('create table parts(a)'); db.execute('insert into parts values(1)'); db.execute('pragma journal_mode=wal'); [db.execute('insert into parts values(2)') for _ in range(20)]; os._exit(0)"
must on bergen-1 import "$T/project" --to "$P"
sleep 3
must rm "$P"/parts.db*; sleep 3
control || must on bergen-1 restore "$P/parts.db"
on bergen-1 restore "$P" --since 1h
must test -s "$P/parts.db"
rows=$(sql "$P" "print(db.execute('select count(*) from parts').fetchone()[0])" 2>&1)
[ "$rows" = 21 ] && holds
shows "after the restore the database has $rows of its 21 committed rows"
