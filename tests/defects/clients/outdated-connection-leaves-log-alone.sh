#!/bin/bash
# Harm: lost data
# Promise: P1, P7, P10, P68
# Needs: plain use
# Story: Programs connect to databases, and ask nothing yet. Each database is then replaced: by another site's version, by another site that rotates it,
#   or by another node. The old connections go on to read, write and checkpoint, beside the new version's log or its hot journal.
#   They may fail, but must not answer from a mixture, nor cost the new version a commit.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3 skarv
B=$(mnt bergen-1) N=$(mnt bergen-2) S=$(mnt skarv-1)
logged=(early late pool exclusive rotated moved) journalled=(delete truncate persist)
make_database() { must sqlite3 "$1" "pragma journal_mode=$2; create table part(name, note); insert into part values('keel', '')"; }
fill() { must sqlite3 "$1" "insert into part select 'new', hex(randomblob(2000)) from generate_series(1, 100)"; }
for name in "${logged[@]}"; do make_database "$B/$name.db" wal; done
for name in "${journalled[@]}"; do make_database "$B/$name.db" delete; done
settle
for name in idle fresh; do
    program $name
    must does $name "import sqlite3
def connect(name): return sqlite3.connect(f'$B/{name}.db', isolation_level=None, timeout=1)
def attempt(db, statement, refusal=sqlite3.OperationalError):
    try: return db.execute(statement).fetchall()
    except refusal: return None
ADD, NAMES = \"insert into part values('fresh', '')\", 'select name from part'"
done
must does idle "old = {name: connect(name) for name in '${logged[*]} ${journalled[*]}'.split()}"

must mv "$S/rotated.db" "$S/rotated.1"; make_database "$S/rotated.db" wal
for name in early late pool exclusive rotated "${journalled[@]}"; do fill "$S/$name.db"; done
make_database "$N/next" wal; fill "$N/next"; must mv "$N/next" "$N/moved.db"
settle

does idle "for name in 'early', 'delete': assert attempt(old[name], NAMES) == [('keel',)]" || shows "an old connection cannot read its own version"
does fresh "new = [connect(name) for name in ('early', 'late', 'rotated', 'moved')]; [db.execute(ADD) for db in new]" || shows "a new connection cannot write"
must does idle "pooled = connect('pool'); pooled.execute(ADD); old['exclusive'].execute('pragma locking_mode=exclusive')"
# SQLite made these journals hot elsewhere, so nothing clears them up but the next connection.
for name in "${journalled[@]}"; do
    must cp "$B/$name.db" "$T/$name.db"
    must python3 -c "import os, sqlite3; db = sqlite3.connect('$T/$name.db')
db.executescript('pragma journal_mode=$name; pragma cache_size=1; begin; update part set name = 0, note = lower(note)'); os._exit(0)"
    must cp "$T/$name.db-journal" "$T/$name.db" "$B"
done
does idle "for name, db in old.items():
    assert attempt(db, NAMES) in (None, [('keel',)]), name
    assert attempt(db, \"insert into part values('idle', '')\") is None, name
    attempt(db, 'pragma wal_checkpoint(truncate)', sqlite3.${CHECKPOINT_REFUSAL:-DatabaseError}); db.close()" || shows "an old connection has used the new version's log"
does idle "pooled.execute(ADD); pooled.close()" || shows "an old connection has broken another of its program"
must does fresh "[db.close() for db in new]"

for expected in early:102 late:102 pool:103 exclusive:101 rotated:102 moved:102 delete:101 truncate:101 persist:101; do
    found=$(sqlite3 -cmd ".timeout 30000" "$B/${expected%:*}.db" "pragma integrity_check; select count(*) from part where name in ('keel', 'new', 'fresh')" 2>&1 | xargs)
    [ "$found" = "ok ${expected#*:}" ] || shows "$expected was expected, and it has: $found"
done
holds
