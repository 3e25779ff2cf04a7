#!/bin/bash
# Harm: wrong answer
# Promise: P7 (every confirmed transaction stays in a sound database, if one site writes and others only read), P10.
# Needs: plain use, and a rule on the link that holds the first log up
# Story: An instrument's database is copied into the tree with its log twice. The first time the log is large, and the vessel keeps the database back. The second
#   time, after a checkpoint, the database is large. The second log lands, and the vessel shows it beside the FIRST database. A query there succeeds,
#   and finds no rows. In the control the first pair has crossed before the second is copied.
# Cause: a fix of copied-database-lands-before-its-journal, which was undone. The next one must pass this too.
# Remedy: thaw a database only for the log that was saved with it.
. "$(dirname "$0")/../lib.sh"

up < <(topology_of bergen skarv; echo 'link = { rate_mbit = 4, round_trip_ms = 50 }')
B=$(mnt bergen-1) S=$(mnt skarv-1)
count() { python3 -c "import sqlite3
db = sqlite3.connect('$1/survey.db')
try: print(db.execute('select count(*) from soundings').fetchone()[0])
except sqlite3.Error as error: print(error)
db.close()"; }
heard() { sleep 3; must mkdir "$B/$1"; must within 30 test -d "$S/$1"; }
must on bergen-1 link skarv --wait '*-wal'
must lab settle
program instrument
must does instrument "import sqlite3
db = sqlite3.connect('$T/survey.db', isolation_level=None)
db.execute('create table soundings(data)'); db.execute('pragma journal_mode=wal'); db.execute('pragma wal_autocheckpoint=0')
for n in range(60): db.execute('insert into soundings values(randomblob(150000))')"
must cp "$T/survey.db-wal" "$T/survey.db" "$B"
heard first
control && { must on bergen-1 link skarv --wait none; settle; }
must does instrument "db.execute('pragma wal_checkpoint(truncate)')
for n in range(5): db.execute('insert into soundings values(1)')"
must cp "$T/survey.db" "$T/survey.db-wal" "$B"
heard second
must on bergen-1 link skarv --wait none
must within 60 test -e "$S/survey.db-wal" -a -e "$S/survey.db"
sizes=$(stat -c %s "$S/survey.db" "$S/survey.db-wal" | xargs) early=$(count "$S")
[[ $early = 6[05] ]] || shows "with a database and log of $sizes bytes, a count aboard gave $early, and not 60 or 65"
holds
