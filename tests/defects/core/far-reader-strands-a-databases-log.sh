#!/bin/bash
# Harm: commits never leave their site, and `wait` never returns
# Promise: P68 (a log that a dead program leaves is recovered by its site), P18, P7
# Needs: plain use
# Story: A database in WAL mode has an empty `-shm` beside it that has reached oslo. Under load one got there by itself. A program at bergen uses the database. Somebody at oslo reads it,
#   which removes the `-shm` there. The program commits, and exits without closing. Its log is never recovered, and oslo never gets the commit. In the control nobody reads at oslo.
# Cause: not traced to the end. Oslo's delete of the index is kept back while the log is left (`keeps` in crates/tree/src/shown/frozen.rs), and `clear_up` (crates/fs/src/sqlite/closing.rs) never succeeds.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen oslo
B=$(mnt bergen-1) O=$(mnt oslo-1)
has_commit() { cp "$O/parts.db" "$T/copy.db" && [ "$(sqlite3 "$T/copy.db" "select count(*) from parts")" = "$1" ]; }
must sqlite3 "$B/parts.db" "pragma journal_mode=wal; create table parts(n)"
must touch "$B/parts.db-shm"
settle
program writer
must does writer "import sqlite3; db = sqlite3.connect('$B/parts.db', isolation_level=None); db.execute('insert into parts values (1)')"
must within 20 has_commit 1
control || must sqlite3 "$O/parts.db" "select count(*) from parts"
has_heard() { on bergen-1 status "$B/parts.db-shm" | grep -q "on its way"; }
within 6 has_heard
must does writer "db.execute('insert into parts values (2)')"
kill -9 "${STARTED[@]}"

within 15 has_commit 2 || shows "oslo lacks the last commit, and bergen still has: $(cd "$B" && echo parts.db*)"
holds
