#!/bin/bash
# Harm: lost data
# Promise: P1, P4 (a copy or a record), docs/semantics.md, SQLite ("Two sites that both write get a conflict copy")
# Needs: a cut, and a program that is killed in its commit
# Story: On the vessel, SQLite is killed while it commits to two attached databases, and leaves hot journals. The office commits a row to one of those
#   meanwhile. Its version arrives, and lands beside the vessel's journal. The next `select` rolls that journal into it, and every site loses the office's row,
#   with no copy and no record. In the control the transaction has only one database.
# Cause: `rolled_back` (crates/fs/src/sqlite/journal.rs) leaves a journal that names a super-journal alone, and `try_to_clear_up` then ends the holds.
#   Nothing ties a journal that is left alone to its version, so another takes the name beside it.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must sqlite3 "$B/stock.db" "create table notes(text); insert into notes values ('base')"
must sqlite3 "$B/orders.db" "create table orders(text)"
settle
must lab cut skarv
must sqlite3 "$B/stock.db" "insert into notes values ('office')"
second="insert into orders values ('never');"
control && second=
# The writer is killed just before it first writes into the database.
strace -o "$T/calls" -P "$S/stock.db" -e trace=pwrite64 -e inject=pwrite64:error=EIO:signal=KILL \
    sqlite3 "$S/stock.db" "attach '$S/orders.db' as other; begin; insert into notes values ('never'); $second commit" &
wait $! 2>/dev/null
must grep -q "killed by SIGKILL" "$T/calls"
must lab heal skarv
settle

notes() { for file in "$1"/stock*.db; do sqlite3 "$file" "select text from notes"; done | xargs; }
first=$(notes "$S")
settle
[[ $(notes "$B") == *office* ]] || shows "a query at the vessel gave '$first', and now the office's row is in no file: $(cd "$B" && echo *). $(on bergen-1 conflicts) $(on skarv-1 unread | xargs -d '\n')"
holds
