#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: A project is imported with an SQLite database and its log, which the first reader takes in and removes. Somebody then copies a colleague's database over it,
#   keeping its date as `cp -p` and Explorer do. A drawing is deleted, and `restore DIR --since 1h` brings it back. It also puts the old log beside the
#   live database, whose rows the next reader overwrites. P7, P32 ("a restore replaces nothing unasked").
# Cause: crates/node/src/restore/choice.rs, `has_gone_on`, compares modification times, which programs set. A log that is dated ahead does the same.
. "$(dirname "$0")/../lib.sh"

sites bergen
P=$(mnt bergen-1)/project
sql() { timeout 30 python3 -c "import os, sqlite3; db = sqlite3.connect('$1/parts.db', isolation_level=None); $2"; }
mkdir "$T/project" "$T/colleague"
must sql "$T/colleague" "db.execute('create table parts(a)'); [db.execute('insert into parts values(zeroblob(3000))') for _ in range(21)]"
sleep 1
must sql "$T/project" "db.execute('pragma journal_mode=wal'); db.execute('create table parts(a)'); db.execute('insert into parts values(1)'); os._exit(0)"
must save "$T/project/hull.dwg" drawing
must on bergen-1 import "$T/project" --to "$P"
sleep 3
must sql "$P" "db.execute('select * from parts').fetchall(); db.close()"
sleep 3
# In the control the copy gets today's date.
if control; then must cp "$T/colleague/parts.db" "$P"; else must cp -p "$T/colleague/parts.db" "$P"; fi
must rm "$P/hull.dwg"; sleep 3
on bergen-1 restore "$P" --since 1h
must test -s "$P/hull.dwg"
rows=$(sql "$P" "print(db.execute('select count(*) from parts').fetchone()[0])" 2>&1)
[ "$rows" = 21 ] || shows "after the restore the live database has $rows of its 21 rows"
holds
