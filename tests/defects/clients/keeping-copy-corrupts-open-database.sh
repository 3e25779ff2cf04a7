#!/bin/bash
# Harm: lost data
# Promise: P1, P31, P67
# Needs: plain use, and one cut to make the conflict
# Story: A database in WAL mode has a conflict copy. A program is connected to the original, and has only read it so far. Somebody keeps the copy,
#   and the program then commits. Its log lies beside the kept database, which is corrupt at every site. In the control the program closes first.
# Cause: `require_disposable` refuses a file that has been written, but not one that SQLite has locked. A connection is found outdated
#   only at its first lock (`note_if_outdated`), and in WAL mode it keeps that lock for good.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must sqlite3 "$B/parts.db" "pragma journal_mode=wal; create table part(name, note); insert into part values('keel', '')"
settle
must lab cut skarv
must sqlite3 "$B/parts.db" "insert into part values('office', '')"
must sqlite3 "$S/parts.db" "insert into part select 'vessel', hex(randomblob(500)) from generate_series(1, 100)"
must lab heal skarv
settle
program viewer
must does viewer "import sqlite3; db = sqlite3.connect('$B/parts.db', isolation_level=None); db.execute('select * from part').fetchall()"
control && must does viewer "db.close()"
must on bergen-1 conflicts
on bergen-1 resolve "$B/parts.db" --keep copy || holds "it is refused"
control || does viewer "db.execute('insert into part values(0, 0)')"
must does viewer "db.close()"
settle
found=$(for tree in "$S" "$B"; do sqlite3 "$tree/parts.db" "pragma integrity_check(1); select count(*) from part where name = 'vessel'" 2>&1; done | xargs)
[ "$found" = "ok 100 ok 100" ] || shows "the database that was kept had 100 rows from the vessel, and the sites now say: $found"
holds
