#!/bin/bash
# Harm: lost data
# Promise: P7 (every transaction that SQLite confirmed stays).
# Needs: plain use
# Story: A program commits to a mirrored database in Hawser, in WAL mode. At the old server a reader leaves an empty log beside the same database.
#   A pass must not put that in the place of the log in use.
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
pass() { timeout 60 "$HAWSER" import "$T/old" --to archive --mirror --data "$D"; }
mkdir "$T/old"
must python3 -c 'import sqlite3, sys; c = sqlite3.connect(sys.argv[1]); c.executescript("pragma journal_mode=wal; create table parts(n)"); c.close()' "$T/old/parts.db"
must pass

program user; user=$!
must does user "import sqlite3; c = sqlite3.connect('$M/archive/parts.db', isolation_level=None); c.execute('pragma synchronous=full')"
must does user "c.execute('select * from parts').fetchall()"
control || : >"$T/old/parts.db-wal"
pass
rm -f "$T/old/parts.db-wal"
pass
must does user "for n in range(20): c.execute('insert into parts values (?)', (n,))"
kill -9 $user; wait $user 2>/dev/null

rows=$(python3 -c 'import sqlite3, sys; print(*sqlite3.connect(sys.argv[1], timeout=60).execute("select count(*) from parts").fetchone())' "$M/archive/parts.db")
[ "$rows" = 20 ] || shows "the database has $rows of 20 confirmed rows"
holds
