#!/bin/bash
# Harm: a database lacks confirmed transactions that other sites had.
# Promise: P32
# Needs: plain use, SQLite in WAL mode
# Story: A database's log is deleted while its program runs. The database is then renamed, or gets another mode or time, and the program is killed.
#   In the control it is left as it is.
# Cause: any new change time counted as a new version, which the log's commits must not replace.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen
A=$(mnt bergen-1)
program app
app=$!
disown $app
for way in mv chmod touch; do
    must sqlite3 "$A/$way" "pragma journal_mode=wal; create table t(x)"
    must does app "import sqlite3; $way = sqlite3.connect('$A/$way'); $way.executescript('insert into t values(1)')"
    must rm "$A/$way-wal"
done
if ! control; then must mv "$A/mv" "$A/mv.old"; must chmod 600 "$A/chmod"; must touch -c -h "$A/touch"; fi
kill -9 $app
has_row() { cp "$1" "$T/look.db" && [ "$(sqlite3 "$T/look.db" "select count(*) from t")" = 1 ]; }
for file in "$A"/{mv,mv.old,chmod,touch}; do
    [ ! -e "$file" ] || within 20 has_row "$file" || shows "the row is gone from ${file##*/}"
done
holds
