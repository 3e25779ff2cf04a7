#!/bin/bash
# Harm: wrong answer
# Needs: plain use
# Story: A file has several committed versions. While a program has it open with a save that is still a draft, `hawser history` says that it "has no history"
#   and exits with 0, and `--cat` says that it has no such version. That is so for as long as an SQLite database in WAL mode is in use, and (PLAIN=1) for a
#   file that a shell keeps open for appending. P32; docs/history.md.
# Cause: crates/tree/src/history/mod.rs, `View::versions`: returns nothing if the shown version is not in the log, and `await_logged` does not wait for open files.
. "$(dirname "$0")/../lib.sh"

sites bergen
F=$(mnt bergen-1)/parts.db
program app
if [ -n "${PLAIN:-}" ]; then must save "$F" first
else must does app "import sqlite3; db = sqlite3.connect('$F', isolation_level=None); db.execute('pragma journal_mode=wal'); db.execute('create table parts(a)'); db.close()"; fi
sleep 3
old=$(on bergen-1 history "$F" | awk 'NR == 2 { print $1 }')
must on bergen-1 history "$F" --cat "$old"
if [ -n "${PLAIN:-}" ]; then must does app "db = open('$F', 'a'); db.write('more'); db.flush(); os.close(os.dup(db.fileno()))"
else must does app "db = sqlite3.connect('$F', isolation_level=None); db.execute('insert into parts values(1)')"; fi
control && must does app "db.close()"
for _ in $(seq 15); do
    said=$(on bergen-1 history "$F") && ! grep -q "$old" <<<"$said" && shows "'$said'; $(on bergen-1 history "$F" --cat "$old" 2>&1 | head -n 1)"
    sleep 1
done
holds
