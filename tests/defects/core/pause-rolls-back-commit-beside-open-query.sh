#!/bin/bash
# Harm: lost data
# Promise: P7 (every transaction that SQLite confirmed stays), P9; the rule that a pause may cost time, but never a right answer
# Needs: one node of three is paused for over 10 s. Nothing crashes, no commit is under way, and `locking_mode` is normal.
# Story: With `journal_mode=truncate` and `synchronous=normal`, a program commits a row while it steps through a query. Another site reads the row.
#   Then the program's node is paused, and resumed. The row is gone at both sites. In the control the query has ended before the commit.
# Cause: the commit is the journal's truncation, which SQLite does not sync. With a query open it keeps the journal open too, and only lowers its lock on the database.
#   `lock` and `unlock` (crates/fs/src/locks/mod.rs) then save the database but not its journal, as `save_log_behind` (sqlite/unsynced.rs) does for a log. So the site has a hot journal, and rolls it back.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3 oslo
A=$(mnt bergen-3) B=$(mnt bergen-2) O=$(mnt oslo-1)
rows() { sqlite3 -cmd ".timeout 30000" "$1/parts.db" "select count(*) from parts"; }
has_row() { [ "$(rows "$1")" = 4 ]; }
must save "$A/witness" x
must sqlite3 "$A/parts.db" "create table parts(n); insert into parts values (1), (2), (3)"
settle
program writer
program bystander
must does bystander "import fcntl; witness = open('$A/witness'); fcntl.flock(witness, fcntl.LOCK_EX)"
must does writer "import sqlite3; db = sqlite3.connect('$A/parts.db', isolation_level=None)
db.executescript('pragma journal_mode=truncate; pragma synchronous=normal')
query = db.execute('select * from parts'); query.fetchone()
if '${CONTROL:-}': query.close()
db.execute('insert into parts values (4)')"
must within 40 has_row "$O"
must lab pause bergen-3
# This lock comes free once the site has given the node up.
must flock -w 60 "$B/witness" true
must lab resume bergen-3
closed=$(does writer "query.close(); db.close()")
must rows "$B"
settle

has_row "$B" || shows "of 4 committed rows bergen has $(rows "$B"), and oslo, which had read 4, has $(rows "$O"). The writer's close gave ${closed:-no error}"
holds
