#!/bin/bash
# Harm: lost data (the whole database survives only in the history)
# Promise: P52 (half a rewrite never takes the name, and never shows at another site), P68, P10
# Needs: a clean restart of one node
# Story: A program has committed to a database with SQLite's default settings, and its connection is idle, with no lock and no journal. Somebody copies another database over the file,
#   and the node is restarted half-way. The half has the name at every site, with no copy and no mark, and SQLite calls it malformed. In the control the connection was closed.
# Cause: `State::database` is never cleared while any handle is open (`writing` in crates/fs/src/open/save.rs). So every later rewrite gets `Fate::Kept`, as if a journal could repair it.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen oslo
B=$(mnt bergen-1) O=$(mnt oslo-1)
must sqlite3 "$T/other.db" "create table parts as select randomblob(1000) n from generate_series(1, 200)"
program server
program copier
must does server "import sqlite3; db = sqlite3.connect('$B/parts.db'); db.executescript('create table parts(n); insert into parts values (1), (2), (3)')"
control && must does server "db.close()"
settle
must does copier "f = os.open('$B/parts.db', os.O_WRONLY | os.O_TRUNC); os.write(f, open('$T/other.db', 'rb').read(65536))"
must lab stop bergen-1
kill -9 "${STARTED[@]}"
must lab start bergen-1
settle

rows=$(sqlite3 "$O/parts.db" "select count(*) from parts" 2>&1)
[ "$rows" = 3 ] || shows "at oslo the database has $(stat -c %s "$O/parts.db") bytes, and gives: $rows. $(on oslo-1 status "$O/parts.db" | head -n 1). $(on oslo-1 conflicts | head -n 1)"
holds
