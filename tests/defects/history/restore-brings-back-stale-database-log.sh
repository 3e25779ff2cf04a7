#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: A project is copied into the tree with an SQLite database and its -wal file. Work goes on: SQLite takes the log in and removes it, and confirms three more
#   commits. Somebody deletes a drawing by mistake and runs `hawser restore DIR --since 1h`. That also brings back the old log, beside the live database. The next program
#   to open it writes the old pages over the new, and the three commits are gone. Breaks P7 and P32 ("a restore replaces nothing unasked"). A hot -journal would do likewise.
# Cause: crates/node/src/restore/choice.rs, `contents`, restores a companion (`Companion::of`) even though its database is not being restored with it.
. "$(dirname "$0")/../lib.sh"

sites bergen
P=$(mnt bergen-1)/project
must mkdir "$P" "$T/old"
must python3 -c 'import os, sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.executescript("pragma journal_mode=wal; create table parts(n); insert into parts values (0)")
db.close() if os.environ.get("CONTROL") else os._exit(0)' "$T/old/parts.db"
must cp "$T"/old/* "$P"
must save "$P/hull.dwg" drawing
sleep 3
for n in 1 2 3; do must timeout 20 sqlite3 "$P/parts.db" "insert into parts values ($n)"; done
must rm "$P/hull.dwg"
on bergen-1 restore "$P" --since 1h
must cat "$P/hull.dwg"
rows=$(timeout 20 sqlite3 "$P/parts.db" "select group_concat(n) from parts" 2>&1)
[ "$rows" = 0,1,2,3 ] || shows "the database had rows 0,1,2,3 and now has $rows"
holds
