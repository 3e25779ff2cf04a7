#!/bin/bash
# Harm: lost data
# Needs: one node of three is paused for over 10 s
# Story: An SQLite connection has `synchronous=off`, `locking_mode=exclusive` and its journal in memory, so its node sees no commit. The node is paused,
#   and loses its locks. The row that was committed must be in some file, and not in the database, which others may have changed. The control has no pause.
# Cause: writes under a lost lock were thrown away.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-3) B=$(mnt bergen-2)
must save "$A/witness" x
must sqlite3 "$A/parts.db" "create table parts(n)"
program writer
must does writer "import fcntl, sqlite3; witness = open('$A/witness'); fcntl.flock(witness, fcntl.LOCK_EX)
db = sqlite3.connect('$A/parts.db', isolation_level=None)
db.executescript('pragma locking_mode=exclusive; pragma journal_mode=memory; pragma synchronous=off; insert into parts values (1)')"
if ! control; then
    must lab pause bergen-3
    # This lock comes free once the site has given the node up.
    must flock -w 60 "$B/witness" true
    must sqlite3 -cmd ".timeout 30000" "$B/parts.db" "insert into parts values (2)"
    must lab resume bergen-3
fi
does writer "db.close(); witness.close()"
rows() { for file in "$B"/parts*.db; do sqlite3 -readonly -cmd ".timeout 30000" "$file" "select group_concat(n) from parts"; done | sort | xargs; }
has_both() { [ "$(rows)" = "$(control && echo 1 || echo 1 2)" ]; }
within 60 has_both || shows "the files have the rows: $(rows)"
control || [ "$(sqlite3 "$B/parts.db" "select group_concat(n) from parts")" = 2 ] || shows "the writes under the lost lock are in the database"
holds
