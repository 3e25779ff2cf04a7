#!/bin/bash
# Harm: wrong answer
# Promise: P7, P10.
# Needs: plain use
# Story: An instrument's database is copied over yesterday's, with its write-ahead log, the log first. The vessel shows the new database long before the log.
#   A query there succeeds, and gives a state that the office's tree never showed. In the control the vessel waits for both.
# Cause: the log is a new file, whose draft lingers, and the save of the database reaches the site's log before it, as `hawser log` shows. When the
#   database lands, the vessel may know of no log. Nor would it wait for one (copied-database-lands-before-its-journal). By reading.
# Remedy: let a database's draft follow those of its companions.
. "$(dirname "$0")/../lib.sh"

up < <(topology_of bergen skarv; echo 'link = { rate_mbit = 4, round_trip_ms = 50 }')
B=$(mnt bergen-1) S=$(mnt skarv-1)
must python3 -c "import sqlite3; sqlite3.connect('$T/survey.db').execute('create table soundings(data)')"
must cp "$T/survey.db" "$B"
settle
must python3 -c "import os, sqlite3
db = sqlite3.connect('$T/survey.db', isolation_level=None)
db.execute('insert into soundings values(0)')
db.execute('pragma journal_mode=wal'); db.execute('pragma wal_autocheckpoint=0')
for n in range(59): db.execute('insert into soundings values(randomblob(100000))')
os._exit(0)"
must cp "$T/survey.db-wal" "$T/survey.db" "$B"
control && settle
must within 90 cmp "$T/survey.db" "$S/survey.db"
rows=$(python3 -c "import sqlite3; print(sqlite3.connect('file:$S/survey.db?mode=ro', uri=True).execute('select count(*) from soundings').fetchone()[0])")
[ "$rows" = 60 ] || shows "the vessel counts $rows of 60 rows"
holds
