#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: A project with an SQLite database and its log is imported, and people commit 20 rows to it in the tree. The import is run again, as after an
#   interruption. It leaves the database out, but brings its old log once more. The next reader copies that over the database, and the commits are gone.
#   P7; P36; docs/operations.md, "An import never replaces a file that was there before it".
# Cause: crates/import/src/packer.rs: a log or journal is taken though its database was refused. Like restore-since-undoes-database-commits.
. "$(dirname "$0")/../lib.sh"

sites bergen
P=$(mnt bergen-1)/project
sql() { timeout 30 python3 -c "import os, sqlite3; db = sqlite3.connect('$1/parts.db', isolation_level=None); $2"; }
mkdir "$T/project"
must sql "$T/project" "db.execute('pragma journal_mode=wal'); db.execute('create table parts(a)'); db.execute('insert into parts values(1)'); os._exit(0)"
must on bergen-1 import "$T/project" --to "$P"
must sql "$P" "[db.execute('insert into parts values(zeroblob(3000))') for _ in range(20)]; db.close()"
sleep 3
control || on bergen-1 import "$T/project" --to "$P"
rows=$(sql "$P" "print(db.execute('select count(*) from parts').fetchone()[0])" 2>&1)
[ "$rows" = 21 ] && holds
shows "after the second import the database has $rows of its 21 committed rows"
