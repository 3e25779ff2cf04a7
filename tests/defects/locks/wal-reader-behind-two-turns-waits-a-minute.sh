#!/bin/bash
# Harm: a long wait
# Needs: ordinary use
# Story: A reader asks for a database in WAL mode during one program's short turn. The next in line then keeps it open. The reader must be told within
#   half a minute of that, as if there had been no turn before.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
connect() { echo "import sqlite3; db = sqlite3.connect('$(mnt "$1")/parts.db', timeout=1)"; }
# has_asked PID: that program has got as far as the index.
has_asked() { readlink /proc/$1/fd/* | grep -q parts.db-wal; }
program first
must does first "$(connect bergen-1); db.executescript('pragma journal_mode = wal; create table parts (name)')"

beside python3 -c "$(connect bergen-2)
import os, time
db.execute('select * from parts').fetchall()
open('$T/second.has', 'w').close()
while os.path.isdir('$T') and not os.path.exists('$T/second.may-end'): time.sleep(0.2)"
must within 30 has_asked $!
beside python3 -c "$(connect bergen-3)
try: db.execute('select * from parts').fetchall()
except sqlite3.OperationalError as error: print(error)
open('$T/reader.answered', 'w').close()"
must within 30 has_asked $!
sleep 1

must does first "db.close()"
must within 30 test -e "$T/second.has"
! control || touch "$T/second.may-end"
within 30 test -e "$T/reader.answered" || shows "the reader had no answer 30 s into the second turn"
touch "$T/second.may-end"
holds
