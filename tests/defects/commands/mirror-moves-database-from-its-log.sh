#!/bin/bash
# Harm: lost data
# Promise: P7 (every transaction that SQLite confirmed stays), and moving-in.md: a pass leaves "an SQLite database that has a log on either side" for the next, and exits 1.
# Needs: plain use
# Story: A program has a mirrored database open in Hawser, in WAL mode, and commits to it. At the old server somebody renames that database.
#   A pass renames it in Hawser too, leaves its log under the old name, and exits 0. The program ends without a checkpoint, and its transactions are in no database.
# Cause: crates/import/src/mirror/steps.rs, Pass::files_at_rest, looks only at steps that have a Call::Save or a Call::Unlink. That of follow_move has a Call::Rename.
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
pass() { timeout 60 "$HAWSER" import "$T/old" --to archive --mirror --data "$D"; }
mkdir "$T/old"
must python3 -c 'import sqlite3, sys; c = sqlite3.connect(sys.argv[1]); c.executescript("pragma journal_mode=wal; create table parts(n)"); c.close()' "$T/old/parts.db"
must pass

program user; user=$!
must does user "import sqlite3; c = sqlite3.connect('$M/archive/parts.db', isolation_level=None); c.execute('pragma synchronous=full')"
must does user "for n in range(20): c.execute('insert into parts values (?)', (n,))"
control || mv "$T/old/parts.db" "$T/old/parts-2027.db"
pass; status=$?
kill -9 $user; wait $user 2>/dev/null

ls "$M/archive"
rows=$(python3 -c 'import sqlite3, sys; print(*sqlite3.connect(sys.argv[1]).execute("select count(*) from parts").fetchone())' "$M"/archive/*.db)
[ "$rows" = 20 ] || shows "the pass exited with $status, and the database has $rows of 20 confirmed rows"
holds
