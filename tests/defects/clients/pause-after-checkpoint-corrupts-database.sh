#!/bin/bash
# Harm: lost data
# Promise: P7 (every transaction that SQLite confirmed stays in a sound database); docs/semantics.md ("the unlock that ends a transaction saves the log,
#   whatever `synchronous` is"); the rule that a pause may cost time, but never a right answer
# Needs: one node of three is paused for over 10 s. Nothing crashes, and no commit is under way.
# Story: A program in WAL mode with `synchronous=off` commits enough for SQLite's own checkpoint, commits one more row, and is idle. Its node is paused, and
#   resumed. The database is malformed on every node, so that even the rows which an earlier program had synced and closed cannot be read.
#   On a local disk only a power cut could do that. The control has `synchronous=normal`.
# Cause: `save_log_behind` (crates/fs/src/sqlite/unsynced.rs) saves only the log. The checkpoint's writes to the database are still staged when the next commit
#   starts the log afresh, and that is saved. `discard_unlocked_writes` then throws the checkpoint away, and the new log is copied into the old database.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-3) B=$(mnt bergen-2)
setting=off
control && setting=normal
must save "$A/witness" x
must sqlite3 "$A/parts.db" "pragma journal_mode=wal; create table parts(n); insert into parts values ('keel')"
program writer
must does writer "import fcntl, sqlite3; witness = open('$A/witness'); fcntl.flock(witness, fcntl.LOCK_EX)
db = sqlite3.connect('$A/parts.db', isolation_level=None)
db.executescript('pragma synchronous=$setting; pragma wal_autocheckpoint=10')
for size in 60000, 9000: db.execute('insert into parts values (randomblob(?))', [size])"
must lab pause bergen-3
# This lock comes free once the site has given the node up.
must flock -w 60 "$B/witness" true
must lab resume bergen-3
closed=$(does writer "db.close(); witness.close()")

said=$(sqlite3 -cmd ".timeout 30000" "$B/parts.db" "select count(*), sum(length(hex(n))) / 2 from parts; pragma integrity_check(1)" 2>&1 | xargs -d '\n')
[ "$said" = "3|69004 ok" ] || shows "reading three committed rows gives: $said. The writer's close gave ${closed:-no error}"
holds
