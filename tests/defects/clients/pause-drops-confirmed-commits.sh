#!/bin/bash
# Harm: lost data
# Promise: P7 (every transaction that SQLite confirmed stays); the rule that a pause may cost time, but never a right answer
# Needs: one node of three is paused for over 10 s. Nothing crashes.
# Story: A program commits a row in WAL mode with `synchronous=normal`, the usual setting there. Its node is paused, and resumed.
#   The row is gone on every node, and the writer's close reports no error. On a local disk only a power cut could do that. The control has `synchronous=full`.
#   The same happens with `locking_mode=exclusive` in `truncate` mode, and with `synchronous=off` if the pause comes just before the unlock.
# Cause: giving up the index's write lock does not save the log, which waits up to 2 s for `share_commits` (crates/fs/src/sqlite/mod.rs).
#   `discard_unlocked_writes` (crates/fs/src/locks/lost.rs) then throws it away, though it was written under the lock, and nobody has taken that since.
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
db.executescript('pragma journal_mode=wal; create table parts(n); pragma synchronous=$setting; insert into parts values (1)')"
must lab pause bergen-3
# This lock comes free once the site has given the node up.
must flock -w 60 "$B/witness" true
must lab resume bergen-3
closed=$(does writer "db.close(); witness.close()")

rows=$(sqlite3 -cmd ".timeout 30000" "$B/parts.db" "select count(*) from parts") || untried "the database cannot be read"
[ "$rows" = 1 ] || shows "the row that was committed is gone. The writer's close gave ${closed:-no error}"
holds
