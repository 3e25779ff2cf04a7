#!/bin/bash
# Harm: lost data (the whole database survives only in the history)
# Promise: P6 and P54 (a refused rewrite leaves the last saved content), P52, P68
# Needs: a quota. Nothing crashes.
# Story: A program has committed to a database, and its connection is idle, with no lock and no journal. `cp` puts a larger file over it, and is refused half-way.
#   The half has the name at every site, with no copy. In the control the connection was closed, and the database stays as it was.
# Cause: as in idle-connection-lets-half-a-copy-take-the-name. The stale `State::database` makes `is_built_on` (crates/fs/src/open/refusals.rs) true, so `check_whole` lets the half pass.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen oslo
B=$(mnt bergen-1)/stock O=$(mnt oslo-1)/stock
must mkdir "$B"
must on bergen-1 quota --folder "$B" 2MB
must sqlite3 "$T/other.db" "create table parts as select randomblob(1000) n from generate_series(1, 9000)"
program server
must does server "import sqlite3; db = sqlite3.connect('$B/parts.db'); db.executescript('create table parts(n); insert into parts values (1), (2), (3)')"
control && must does server "db.close()"
settle
! cp "$T/other.db" "$B/parts.db" 2>/dev/null || untried "the copy was not refused"
must does server "db.close()"
settle

rows=$(sqlite3 "$O/parts.db" "select count(*) from parts" 2>&1)
[ "$rows" = 3 ] || shows "at oslo the database has $(stat -c %s "$O/parts.db") bytes, and gives: $rows. $(on oslo-1 conflicts | head -n 1)"
holds
