#!/bin/bash
# Harm: wrong answer
# Promise: P87 (`import` does not put a database beside a log that is not its own).
# Needs: plain use
# Story: The tree has a `parts.db-wal` whose database is gone. The old server has another `parts.db`. A plain import leaves that out. With `--mirror` it is
#   put beside the log, with exit 0, and the first program to open it writes the other database's pages into it.
# Cause: crates/import/src/mirror/steps.rs, carry_out, looks for logs (files_at_rest) only where it replaces or removes a file, and not in `load`.
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
how=--mirror; ! control || how=
pass() { timeout 60 "$HAWSER" import "$T/old" --to archive ${how:+"$how"} --data "$D"; }
sql() { python3 -c 'import os, sqlite3, sys; c = sqlite3.connect(sys.argv[1]); c.executescript(sys.argv[2]); exec(sys.argv[3])' "$1" "$2" "${3:-c.close()}"; }
mkdir "$T/old"; must pass
must sql "$T/parts.db" 'pragma journal_mode=wal; create table other(n)' 'os._exit(0)'
must cp "$T/parts.db-wal" "$M/archive/"
must sql "$T/old/parts.db" 'pragma journal_mode=wal; create table parts(n); insert into parts values (1)'
pass || holds "the database is left out"
sql "$M/archive/parts.db" 'select * from parts' || shows "the pass exited 0, and the database has lost its table"
holds
