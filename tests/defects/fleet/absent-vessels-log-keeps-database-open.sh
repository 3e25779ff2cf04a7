#!/bin/bash
# Harm: security, and a wrong answer
# Promise: P26 (no user reads what the permissions hide), P17 (after `hawser wait`, a site's work shows here), P33.
# Needs: one cut
# Story: A vessel copies a database with its large write-ahead log over the one in the tree, and sails when only the database has crossed. Oslo then closes
#   the database with `chmod 600`. At Bergen `hawser wait --site oslo` succeeds, but anybody can read it for as long as the vessel is away.
#   In the control the vessel's large file is no log.
# Cause: a fix of copied-database-lands-before-its-journal, which was undone. The next one must pass this too.
# Remedy: let a change of rights reach frozen faces.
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

must as 1002 cat "$B/survey.db"
must chmod 600 "$O/survey.db"
on bergen-1 wait --site oslo --timeout 20 || shows "with both offices linked, the wait for oslo does not return"
is_closed() { ! as 1002 cat "$B/survey.db"; }
within 10 is_closed || shows "10 s after the wait for oslo succeeded, anybody reads the database at bergen, where its mode is $(stat -c %a "$B/survey.db")"
holds "its mode is $(stat -c %a "$B/survey.db")"
