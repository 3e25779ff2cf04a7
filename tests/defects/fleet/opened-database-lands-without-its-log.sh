#!/bin/bash
# Harm: wrong answer
# Promise: P7, P10.
# Needs: plain use
# Story: A database is copied into the tree with its large write-ahead log, and the vessel should keep it back. Somebody at the office runs a query,
#   so SQLite writes the log into the database and deletes it. The vessel now shows the first database with no log, until the second has crossed.
#   A query there succeeds and lacks confirmed transactions: a state that the office never showed. In the control nobody opens it at the office.
# Cause: no database waits for its log (copied-database-lands-before-its-journal), so this stops at its first look. A fix that looked only at
#   incoming logs failed the second, since one that is deleted no longer is incoming.
# Remedy: if the log goes before it has landed, keep the database back until its next version is here.
. "$(dirname "$0")/../lib.sh"

up < <(topology_of bergen skarv; echo 'link = { rate_mbit = 2, round_trip_ms = 100 }')
B=$(mnt bergen-1) S=$(mnt skarv-1)
must lab settle
must python3 -c "import os, sqlite3
db = sqlite3.connect('$T/survey.db', isolation_level=None)
db.execute('create table soundings(data)'); db.execute('insert into soundings values(0)')
db.execute('pragma journal_mode=wal'); db.execute('pragma wal_autocheckpoint=0')
for n in range(59): db.execute('insert into soundings values(randomblob(300000))')
os._exit(0)"
count() { python3 -c "import sqlite3; db = sqlite3.connect('file:$1/survey.db?mode=$2', uri=True); print(db.execute('select count(*) from soundings').fetchone()[0]); db.close()"; }
heard() { sleep 3; must mkdir "$B/$1"; must within 30 test -d "$S/$1"; }
must cp "$T/survey.db-wal" "$T/survey.db" "$B"
heard copied
[ ! -e "$S/survey.db" ] || [ -e "$S/survey.db-wal" ] || shows "the vessel shows the database without its log, before anybody has opened it"
control || must test "$(count "$B" rw)" = 60
heard opened
within 8 test -e "$S/survey.db" || holds "the vessel does not show it yet"
rows=$(count "$S" ro)
[ "$rows" = 60 ] || shows "the vessel counts $rows of 60 rows"
holds
