#!/bin/bash
# Regression: yes, of 3ce5befb
# Harm: other sites get none of a program's synced commits for as long as its connection is open, and `hawser wait` succeeds
# Promise: semantics.md, "SQLite": other sites get the database "after each transaction"
# Needs: plain use
# Story: A program with `locking_mode=exclusive` makes its table, sets `journal_mode=off` for a bulk load, and commits with `synchronous=full`.
#   The other site stays at the commit before the switch. In the control the journal stays on.
# Cause: SQLite leaves the voided journal there, closed but still held. `may_roll_back` in crates/fs/src/sqlite/mod.rs takes any held journal
#   that has bytes for a live one, so no `fsync` sends the database, and no journal ends any more.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen oslo
B=$(mnt bergen-1) O=$(mnt oslo-1) mode=off
control && mode=delete
has_row() { cp "$O/log.db" "$T/read.db" && [ "$(sqlite3 "$T/read.db" "select count(*) from readings")" = 1 ]; }
program writer
must does writer "import sqlite3; db = sqlite3.connect('$B/log.db', isolation_level=None)
db.executescript('pragma locking_mode=exclusive; pragma synchronous=full; create table readings(n)')
db.executescript('pragma journal_mode=$mode; insert into readings values (1)')"
within 40 has_row || shows "after 40 s oslo lacks a synced commit, and wait says: $(ON_S=3 on bergen-1 wait --site oslo 2>&1; echo "exit $?")"
holds
