#!/bin/bash
# Harm: a long wait
# Needs: ordinary use
# Story: A program keeps a database in WAL mode open. A reader on another node cannot have it, and must be told so within half a minute.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
program writer
must does writer "import sqlite3; db = sqlite3.connect('$(mnt bergen-1)/parts.db'); db.executescript('pragma journal_mode = wal; create table parts (name)')"
! control || must does writer "db.close()"

timeout 30 python3 -c 'import sqlite3, sys, time
began = time.monotonic()
try: sqlite3.connect(sys.argv[1], timeout=1).execute("select * from parts").fetchall()
except sqlite3.OperationalError as error: print(error, "after %.1f s" % (time.monotonic() - began))' "$(mnt bergen-2)/parts.db" || shows "the reader had no answer in 30 s"
holds
