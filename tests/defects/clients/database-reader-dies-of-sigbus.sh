#!/bin/bash
# Harm: a program crashes
# Promise: P68 (SQLite works at every site while another writes)
# Needs: plain use, two sites, no fault
# Story: A reader at the office opens a database in WAL mode. The vessel's next version arrives before its first query, which it answers from
#   its own version. A second reader then opens the new version. The first dies of SIGBUS if it queries before the second has built the index anew.
#   That is a moment, unless the second may not write the index, as here.
# Cause: An index counted as one only while the version under the name was locked. So the first reader mapped an ordinary file, and the second
#   one's lock replaced that with an empty index (`database_indexed_by` in crates/fs/src/sqlite/index.rs).
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must sqlite3 "$B/parts.db" "pragma journal_mode=wal; create table part(name); insert into part values('keel')"; settle
program first; program second
connect() { must does "$1" "import sqlite3; db = sqlite3.connect('file:$B/parts.db?${2:-}', uri=True, isolation_level=None, timeout=60)"; }
counts() { does "$1" "assert db.execute('select count(*) from part').fetchall() == [($2,)]"; }
control || { connect first; rows=1; }
must sqlite3 "$S/parts.db" "insert into part values('rudder')"; settle
must within 60 grep -q rudder "$B/parts.db"
control && { connect first; rows=2; }
must counts first "$rows"
connect second readonly_shm=1
counts second 2 || has_failed=1
# A child shares the mapping, and dies in its parent's stead.
does first "child = os.fork()
if not child:
    try: db.execute('select count(*) from part').fetchall()
    finally: os._exit(0)
status = os.waitpid(child, 0)[1]; assert status == 0, status" || shows "the first reader dies at its next query"
counts first "$rows" || shows "the first reader's next query fails"
[ -z "${has_failed:-}" ] || shows "the second reader's query fails"
holds
