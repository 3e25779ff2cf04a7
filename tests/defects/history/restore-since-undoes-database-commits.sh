#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: A project comes into the tree by `import` (or `cp -r`), with an SQLite database and its log. Its program commits 20 rows and closes it, which removes
#   the log. A drawing beside it is deleted by mistake, and `hawser restore DIR --since 1h` brings that back, and the old `-wal` too. The next reader copies the
#   old log over the database: the 20 confirmed commits are gone, with no record. P7; P32, "a restore replaces nothing unasked".
# Cause: crates/node/src/restore/choice.rs, `contents`: takes a log or journal for a file like any other, though its database has gone on without it.
. "$(dirname "$0")/../lib.sh"

sites bergen
P=$(mnt bergen-1)/project
sql() { timeout 30 python3 -c "import os, sqlite3; db = sqlite3.connect('$1/parts.db', isolation_level=None); $2"; }
mkdir "$T/project"; echo drawing >"$T/project/hull.dwg"
must sql "$T/project" "db.execute('pragma journal_mode=wal'); db.execute('create table parts(a)'); db.execute('insert into parts values(1)'); os._exit(0)"
must on bergen-1 import "$T/project" --to "$P"
must sql "$P" "[db.execute('insert into parts values(zeroblob(3000))') for _ in range(20)]; db.close()"
must rm "$P/hull.dwg"; sleep 3
# The restore may fail for having left the log out, but must bring the drawing back.
if control; then on bergen-1 restore "$P/hull.dwg"; else on bergen-1 restore "$P" --since 1h; fi
must cat "$P/hull.dwg"
rows=$(sql "$P" "print(db.execute('select count(*) from parts').fetchone()[0])" 2>&1)
[ "$rows" = 21 ] && holds
shows "after the restore the database has $rows of its 21 committed rows"
