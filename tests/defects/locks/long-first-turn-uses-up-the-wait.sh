#!/bin/bash
# Harm: refusal
# Needs: ordinary use
# Story: As in third-node-gives-up-its-turn, but the first turn is long too. It uses up most of the third program's asks, and the rest run out in the second.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
must sqlite3 "$(mnt bergen-1)/parts.db" 'pragma journal_mode = wal' 'create table parts (name)'
# turn NODE SECONDS: keeps the database open for that long.
turn() {
    python3 -c 'import sqlite3, sys, time
db = sqlite3.connect(sys.argv[1], timeout=120, isolation_level=None)
open(sys.argv[2] + ".asks", "w").close()
db.execute("insert into parts values (1)")
open(sys.argv[2] + ".has", "w").close()
time.sleep(int(sys.argv[3]))
db.close()' "$(mnt "$1")/parts.db" "$T/$1" "$2"
}
beside turn bergen-1 14; first=$!
must within 60 test -e "$T/bergen-1.has"
control || { beside turn bergen-2 11; must within 60 test -e "$T/bergen-2.asks"; }
sleep 1
turn bergen-3 0 || shows "the third program did not get its turn"
wait $first || untried "the first program failed"
holds
