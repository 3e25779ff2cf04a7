#!/bin/bash
# Harm: wrong answer
# Promise: P7, P9
# Needs: a node that dies within one call, which a short pause of the leader makes long
# Story: SQLite removes its journal, which commits a transaction. Its node dies in that call, and the vessel is then cut off.
#   The vessel must not read a transaction that the office rolls back. In the control the node lives.
# Cause: the database was let go to other sites first, and the journal removed by a second command.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3 skarv
leader=$(lab leader bergen) node=bergen-3
[ "$leader" != $node ] || node=bergen-2
B=$(mnt "$leader") N=$(mnt $node) S=$(mnt skarv-1)
must sqlite3 "$N/plans.db" "create table plans(state); insert into plans values ('draft')"
settle

# The writer stops as it closes the journal, which it removes next.
beside strace -D -o "$T/calls" -P "$N/plans.db-journal" -e trace=close -e inject=close:signal=STOP sqlite3 "$N/plans.db" "update plans set state = 'approved'"
writer=$!
must within 30 grep -q "stopped by SIGSTOP" "$T/calls"
must lab pause "$leader"
must kill -CONT $writer
sleep 0.5
control || must lab pause $node
must lab resume "$leader"
within 5 grep -q approved "$S/plans.db"
must lab cut skarv
control || must lab kill $node

state() { sqlite3 -cmd ".timeout 60000" "$1/plans.db" "select state from plans" 2>&1; }
office=$(state "$B") vessel=$(state "$S")
[[ $vessel == draft || $vessel == "$office" ]] || shows "the vessel reads '$vessel', and the office '$office'"
must lab heal skarv
has_it() { [ "$(state "$S")" = "$office" ]; }
within 90 has_it || shows "the office has '$office', and the vessel stays at '$(state "$S")'"
holds "$office"
