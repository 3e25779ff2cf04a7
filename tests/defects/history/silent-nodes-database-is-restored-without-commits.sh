#!/bin/bash
# Harm: a restored database lacks confirmed transactions, and the restore exits 0.
# Promise: P32
# Needs: a paused node, SQLite in WAL mode
# Story: A node is paused just after a commit. Another deletes the open database, which is later restored. In the control no node is paused.
# Cause: the delete asked that node to copy the log in, and went ahead without an answer.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-3) B=$(mnt bergen-2)
must sqlite3 "$A/parts.db" "pragma journal_mode=wal; create table t(x)"
settle
program app
must does app "import sqlite3; db = sqlite3.connect('$A/parts.db'); db.executescript('insert into t values(1)')"
control || must lab pause bergen-3
must rm -f "$B"/parts.db{,-shm,-wal}
control || must lab resume bergen-3
settle
must on bergen-2 restore "$B/parts.db"
must mkdir "$T/look"
must cp "$B"/parts.db* "$T/look"
[ "$(sqlite3 "$T/look/parts.db" "select count(*) from t")" = 1 ] || shows "the row is gone"
holds
