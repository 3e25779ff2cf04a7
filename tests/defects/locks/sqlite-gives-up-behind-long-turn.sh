#!/bin/bash
# Harm: unavailable
# Needs: ordinary use
# Story: A program keeps a database in WAL mode open for 25 s. One on another node is willing to wait for a minute, and is told `locking protocol`
#   after some 17 s. docs/semantics.md admits it.
# Cause: SQLite asks for the index a hundred times, whatever its busy timeout, and the node is not told of that.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
program writer
must does writer "import sqlite3, time; db = sqlite3.connect('$(mnt bergen-1)/parts.db'); db.executescript('pragma journal_mode = wal; create table parts (name)')"
beside does writer "time.sleep($(control && echo 5 || echo 25)); db.close()"
said=$(timeout 90 python3 -c 'import sqlite3, sys
sqlite3.connect(sys.argv[1], timeout=60).execute("select * from parts").fetchall()' "$(mnt bergen-2)/parts.db" 2>&1) || shows "${said##*$'\n'}"
holds
