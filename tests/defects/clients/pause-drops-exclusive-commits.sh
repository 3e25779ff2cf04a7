#!/bin/bash
# Harm: lost data
# Promise: P7; the rule that a pause may cost time, but never a right answer
# Needs: one node of three is paused for over 10 s. Nothing crashes.
# Story: What is left of pause-drops-confirmed-commits. The program also sets `locking_mode=exclusive`. The control has `synchronous=full`.
# Cause: SQLite then neither syncs nor unlocks at a commit, so crates/fs/src/sqlite/unsynced.rs does not hear of it.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-3) B=$(mnt bergen-2)
setting=normal
control && setting=full
must save "$A/witness" x
program writer
must does writer "import fcntl, sqlite3; witness = open('$A/witness'); fcntl.flock(witness, fcntl.LOCK_EX)
db = sqlite3.connect('$A/parts.db', isolation_level=None)
db.executescript('pragma locking_mode=exclusive; pragma journal_mode=wal; create table parts(n); pragma synchronous=$setting; insert into parts values (1)')"
must lab pause bergen-3
# This lock comes free once the site has given the node up.
must flock -w 60 "$B/witness" true
must lab resume bergen-3
closed=$(does writer "db.close(); witness.close()")

rows=$(sqlite3 -cmd ".timeout 30000" "$B/parts.db" "select count(*) from parts") || untried "the database cannot be read"
[ "$rows" = 1 ] || shows "the row that was committed is gone. The writer's close gave ${closed:-no error}"
holds
