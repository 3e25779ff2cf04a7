#!/bin/bash
# Harm: lost data
# Promise: P1, P7, P72
# Needs: one fault
# Story: A program writes a database in WAL mode, and its conflict copy too. It also writes a third, over which somebody moves another database.
#   The program is killed, and in a second round its node. Each log must go into the database that it was written for, or nowhere.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
for victim in program node; do
    must mkdir "$B/$victim"
    for name in parts live other; do must sqlite3 "$B/$victim/$name.db" "pragma journal_mode=wal; create table t(v); insert into t values('$name')"; done
done
settle
must lab cut skarv
for victim in program node; do
    must sqlite3 "$B/$victim/parts.db" "insert into t values('office')"
    must sqlite3 "$S/$victim/parts.db" "insert into t values('vessel')"
done
must lab heal; settle
rows() { cp "$1" "$T/look.db" && sqlite3 "$T/look.db" "select group_concat(v, ' ') from t" 2>&1; }
has() { [ "$(rows "$1")" = "$2" ]; }

for victim in program node; do
    copy=$(cd "$B" && echo "$victim"/parts\ *.db)
    has "$B/$copy" "parts vessel" || untried "the vessel's version is not the copy"
    program $victim; writer=$!
    must does $victim "import sqlite3
databases = {row: sqlite3.connect(f'$B/{name}') for name, row in (('$victim/parts.db', 'original'), ('$copy', 'copy'), ('$victim/live.db', 'stray'))}
for row, db in databases.items(): db.executescript(f\"pragma synchronous=full; insert into t values('{row}')\")"
    must mv "$B/$victim/other.db" "$B/$victim/live.db"
    if [ $victim = node ]; then must lab kill bergen; fi
    kill -9 $writer
    if [ $victim = node ]; then must lab start bergen; fi
    within 60 sh -c "! ls '$B/$victim'/parts*-wal" || shows "after the $victim was killed, a log stays: $(ls -m "$B/$victim")"
    settle
    for expected in "$victim/parts.db=parts office original" "$copy=parts vessel copy" "$victim/live.db=other"; do
        has "$S/${expected%=*}" "${expected#*=}" || shows "$expected was expected, and it has: $(rows "$S/${expected%=*}"). $(ls -m "$S/$victim")"
    done
done
holds
