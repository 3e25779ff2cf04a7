#!/bin/bash
# Harm: lost data
# Needs: one fault
# Story: Two sites change a database at once, so it has a conflict copy. A program goes on with the one that has the name, in WAL mode, and its node crashes.
#   That database loses the name to the copy, and its log is copied into that one. Both lose commits. Breaks P7.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must sqlite3 "$B/s.db" 'pragma journal_mode = wal; create table t(v)'
settle
must lab cut skarv
must sqlite3 "$B/s.db" 'insert into t values("bergen")'
must sqlite3 "$S/s.db" 'insert into t values("skarv")'
must lab heal
settle
program logger
must does logger "import sqlite3; db = sqlite3.connect('$S/s.db')
db.executescript('pragma synchronous = full; insert into t values(\"logged\"); pragma wal_checkpoint; insert into t values(\"last\")')"
must lab kill skarv; must lab start skarv
must within 60 sh -c "! ls '$S'/*-wal"
settle

cp -r "$B" "$T/tree"
rows=$(for db in "$T"/tree/*.db; do sqlite3 "$db" 'select v from t'; done | sort | xargs)
[ "$rows" = "bergen last logged skarv" ] || shows "the databases have these rows between them: $rows"
holds
