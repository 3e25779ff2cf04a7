#!/bin/bash
# Harm: lost data
# Needs: one fault
# Story: Two directories merge, and a database that is open in WAL mode becomes a conflict copy, with its log and its index. A program on another node
#   opens the copy and commits. It must wait its turn: with an index of its own, it writes the frames of the log that the first program writes next.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv:3
B=$(mnt bergen-1) S=$(mnt skarv-1) OTHER=$(mnt skarv-2)
must mkdir "$B/old"
settle
must lab cut skarv
must mkdir "$S/new"
program logger
must does logger "import sqlite3
db, rival = [sqlite3.connect(f'$S/{folder}/s.db', isolation_level=None) for folder in ('new', 'old')]
db.executescript('pragma journal_mode = wal; create table t (v); insert into t values (1)')
rival.executescript('create table other (v); begin; select * from other')"
must mv "$B/old" "$B/new"
must lab heal
has_merged() { compgen -G "$OTHER/new/s (*).db-shm"; }
must within 90 has_merged
index=$(has_merged)

expected=1,3
if ! refused 'locking protocol' sqlite3 "${index%-shm}" 'insert into t values (2)'; then expected=1,2,3; fi
must does logger "db.execute('insert into t values (3)'); rows = db.execute('select group_concat(v) from t').fetchone()[0]"
said=$(does logger "assert rows == '$expected', rows") || shows "the commits were $expected ($said)"
holds
