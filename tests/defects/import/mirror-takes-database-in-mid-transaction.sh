#!/bin/bash
# Harm: wrong answer
# Story: As import-takes-database-in-mid-transaction, with `--mirror`. A transaction begins while the pass reads a large model in the same folder.
#   The pass must leave the database out.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

must mkdir "$T/old"
DB=parts.db
# A pass takes names in order.
for number in $(seq 10); do must truncate -s 300M "$T/old/model$number.bin"; done
program app
must does app "import sqlite3; db = sqlite3.connect('$T/old/$DB'); db.execute('create table part(price, data)')
db.executemany('insert into part values(1, randomblob(900))', [()] * 5000); db.commit()"

init_lone_node; must start_lone_node
reads_model() { find "/proc/$NODE_PID/fd" -lname '*model*' 2>/dev/null | grep -q .; }
beside timeout 200 "$HAWSER" import "$T/old" --to archive --mirror --data "$D" >"$T/said" 2>&1; PASS=$!
until reads_model; do ! have_ended $PASS || untried "the pass did not reach a model"; done
must kill -STOP "$NODE_PID"
must does app "db.execute('update part set price = 2')"
must kill -CONT "$NODE_PID"
wait $PASS; status=$?
must does app "db.rollback()"
[ $status = 1 ] && grep -q "$DB: it is part of a database" "$T/said" && [ ! -e "$M/archive/$DB" ] && holds
shows "the pass exited $status, and $(sqlite3 "$M/archive/$DB" 'select count(*) from part where price = 2' 2>&1) rows have a price that was never committed"
