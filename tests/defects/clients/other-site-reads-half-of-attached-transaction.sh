#!/bin/bash
# Harm: wrong answer
# Promise: P7, P9
# Needs: a program that is killed in its commit to several databases, of which the main one is outside the tree
# Story: The program dies after writing the database, and before removing the super-journal, so the transaction is not committed.
#   The office reads the database first, and must not find the transaction. It is busy there until the vessel has read it. In the control the vessel reads first.
# Cause: the journal is left alone, and travels. SQLite at the office found no super-journal, which means that the transaction was committed.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must sqlite3 "$S/stock.db" "create table notes(text); insert into notes values ('base')"
must mkdir "$T/laptop"
must sqlite3 "$T/laptop/orders.db" "create table orders(text)"
settle
strace -o "$T/calls" -P "$S/stock.db" -e trace=fdatasync,fsync -e inject=fdatasync,fsync:error=EIO:signal=KILL \
    sqlite3 "$T/laptop/orders.db" "attach '$S/stock.db' as other; begin; insert into notes values ('never'); insert into orders values ('never'); commit" &
wait $! 2>/dev/null
must grep -q "killed by SIGKILL" "$T/calls"
! control || must sqlite3 "$S/stock.db" "select * from notes"
settle

QUERY="select group_concat(text) from notes"
# The office does not see the vessel's own disk.
must mv "$T/laptop" "$T/aboard"
control || refused "database is locked" sqlite3 "$B/stock.db" "$QUERY" || shows "the office reads $(cat "$T/refusal")"
must mv "$T/aboard" "$T/laptop"
for site in "$S" "$B"; do
    rows=$(sqlite3 "$site/stock.db" "$QUERY" 2>&1)
    [ "$rows" = base ] || shows "${site##*/} reads $rows"
    settle
done
holds
