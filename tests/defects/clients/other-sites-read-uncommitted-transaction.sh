#!/bin/bash
# Harm: wrong answer
# Promise: docs/semantics.md, SQLite (other sites get the database "after each transaction"), P7, P9
# Needs: a program is killed in its commit; a cut makes it last
# Story: SQLite, with its default settings, is killed between its sync of the database and its removal of the journal. So the transaction was never committed,
#   and no reader at that site ever sees it. The vessel has been sent it all the same, and answers queries from it for as long as it is then cut off.
#   In the control the program is killed before that sync.
# Cause: `role_of` (crates/fs/src/sqlite/mod.rs) sets `stays_here` only beside a write-ahead log. Beside a hot journal, the `fsync` of the database finishes it,
#   though the commit is the later removal, truncation or zeroing of the journal.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must sqlite3 "$B/plans.db" "create table plans(state); insert into plans values ('draft')"
settle

# The writer waits just before the call that it does not live to make.
call=unlink file=$B/plans.db-journal
control && call=fdatasync file=$B/plans.db
beside strace -D -o "$T/calls" -P "$file" -e "trace=$call" -e "inject=$call:error=EINTR:signal=STOP" sqlite3 "$B/plans.db" "update plans set state = 'approved'"
writer=$!
must within 30 grep -q "stopped by SIGSTOP" "$T/calls"
must save "$B/later" x
must within 30 test -s "$S/later"
within 5 grep -q approved "$S/plans.db"
must lab cut skarv
kill -9 "$writer"
wait "$writer" 2>/dev/null

state() { sqlite3 -cmd ".timeout 30000" "$1/plans.db" "select state from plans"; }
[ "$(state "$B")" = draft ] || untried "the transaction was committed"
[ "$(state "$S")" = draft ] || shows "the vessel reads '$(state "$S")', which was never committed; status there: $(on skarv-1 status "$S/plans.db" | xargs -d '\n')"
holds
