#!/bin/bash
# Harm: a save does not arrive, and `wait` hangs
# Promise: P33 (sites keep sharing their work while any other is away).
# Needs: one cut
# Story: A vessel copies a database with its large write-ahead log over the one in the tree, and sails when only the database has crossed. The offices
#   go on showing the old one. Oslo now saves that. Bergen has the bytes, but shows them under no name for as long as the vessel is away,
#   and `hawser wait --site oslo` hangs. In the control the vessel's large file is no log.
# Cause: a fix of copied-database-lands-before-its-journal, which was undone. The next one must pass this too.
# Remedy: keep back only the version that belongs with the log.
. "$(dirname "$0")/../lib.sh"

up < <(topology_of bergen oslo skarv; echo 'link = { rate_mbit = 2, round_trip_ms = 100 }')
B=$(mnt bergen-1) O=$(mnt oslo-1) S=$(mnt skarv-1)
sql() { python3 -c 'import sqlite3, sys; db = sqlite3.connect(sys.argv[1]); db.executescript(sys.argv[2]); db.close()' "$@"; }
must sql "$O/survey.db" "create table soundings(data)"
settle
must cp "$S/survey.db" "$T"
must python3 -c "import os, sqlite3
db = sqlite3.connect('$T/survey.db', isolation_level=None)
db.execute('pragma journal_mode=wal'); db.execute('pragma wal_autocheckpoint=0')
db.execute('insert into soundings values(randomblob(20000000))')
os._exit(0)"
must cp "$T/survey.db-wal" "$S/survey.db-wal$(control && echo .not)"
heard() { on bergen-1 status --json | grep -q '"incoming_files": 1'; }
must within 30 heard
must cp "$T/survey.db" "$S"
is_ashore() { [ "$(getfattr --absolute-names --only-values -n user.hawser.state "$S/survey.db")" = committed ]; }
must within 40 is_ashore
sleep 2
must lab cut skarv

must sql "$O/survey.db" "insert into soundings values('made in oslo')"
said=$(on bergen-1 wait --site oslo --timeout 20 2>&1)
grep -rq "made in oslo" "$B" || shows "with both offices linked, bergen has oslo's save under no name. The wait said: ${said%%$'\n'*}"
holds
