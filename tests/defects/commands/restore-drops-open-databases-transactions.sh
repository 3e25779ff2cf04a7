#!/bin/bash
# Harm: confirmed transactions are lost, and `restore` exits with 0 and names nothing.
# Promise: P32, P86; CHANGELOG.md ("The history has files that were deleted ... while a job held them open")
# Needs: plain use, one site, SQLite in WAL mode
# Story: A program has a database open, and commits a row. Just afterwards its folder is deleted by mistake. The restored database lacks
#   the row, which is nowhere in the history. In the control the program has closed the database before the delete.
# Cause: crates/tree/src/local/last_save.rs, `unlogged_save`, keeps no last save of a `-wal` file, which is where the commits are.
#   They are copied into a version only every few seconds.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must mkdir "$B/stock"
program app
must does app "import sqlite3; db = sqlite3.connect('$B/stock/parts.db'); db.executescript('pragma journal_mode=wal; create table t(x)'); db.close()"
settle
must does app "db = sqlite3.connect('$B/stock/parts.db'); db.executescript('pragma synchronous=full; insert into t values(1)')"
control && must does app "db.close()"
must rm -r "$B/stock"
does app "db.close()"
settle
must on bergen-1 restore "$B/stock"
does app "assert sqlite3.connect('$B/stock/parts.db').execute('select * from t').fetchall()" || shows "the restore succeeded, and the row is gone"
holds
