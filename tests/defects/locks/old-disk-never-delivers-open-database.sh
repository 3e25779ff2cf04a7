#!/bin/bash
# Harm: lost data
# Needs: an old disk, a cut, and a crash
# Story: The first machine of a three-node office is put back from a snapshot made before the others joined, and runs apart. A program commits to a database in
#   WAL mode, and the machine crashes. At its next start it meets its neighbours and unmounts, so nothing clears the database up, and its commits are never delivered.
. "$(dirname "$0")/../lib.sh"

up <<TOML
[[site]]
name = "bergen"
spares = 2
TOML
M=$(mnt bergen-1)
must save "$M/hull.dwg" old
must lab snapshot bergen-1 installed
must lab start bergen-2
must lab start bergen-3
must lab cut bergen-1
must lab roll-back bergen-1 installed
must within 60 save "$(mnt bergen-2)/later.dwg" later
launch bergen-1
must within 60 test -e "$M/hull.dwg"
program clerk
must does clerk "import sqlite3; db = sqlite3.connect('$M/parts.db')
db.executescript('pragma journal_mode = wal; pragma synchronous = full; create table parts(name); insert into parts values(\"keel\")')
os.kill(${STARTED[0]}, 9)"
must within 30 have_ended "${STARTED[0]}"
must lab heal
launch bergen-1; old=$!

within 60 have_ended "$old" || shows "the old disk does not end its delivery: $(on bergen-1 status 2>&1 | grep ALARM)"
grep -q "has been delivered" "$(log bergen-1)" || untried "the old disk stopped for another reason ($(tail -n 2 "$(log bergen-1)"))"
does clerk "assert sqlite3.connect('$(mnt bergen-2)/parts.db').execute('select * from parts').fetchall() == [('keel',)]" || shows "the commit was not delivered"
holds
