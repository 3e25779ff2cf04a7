#!/bin/bash
# Harm: lost data
# Promise: P1, P4
# Needs: a cut, and a program that is killed in its commit
# Story: As attached-databases-journal-undoes-another-sites-commit, but the main database and so the super-journal are outside the tree.
#   The site cannot know whether the transaction was committed, and leaves the journal alone. In the control the transaction has only one database.
# Cause: nothing tied such a journal to its version, so another took the name beside it.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must sqlite3 "$B/stock.db" "create table notes(text); insert into notes values ('base')"
must sqlite3 "$T/orders.db" "create table orders(text)"
settle
must lab cut skarv
must sqlite3 "$B/stock.db" "insert into notes values ('office')"
second="insert into orders values ('never');"
control && second=
strace -o "$T/calls" -P "$S/stock.db" -e trace=pwrite64 -e inject=pwrite64:error=EIO:signal=KILL \
    sqlite3 "$T/orders.db" "attach '$S/stock.db' as other; begin; insert into notes values ('never'); $second commit" &
wait $! 2>/dev/null
must grep -q "killed by SIGKILL" "$T/calls"
must lab heal skarv
settle

notes() { for file in "$1"/stock*.db; do sqlite3 "$file" "select text from notes"; done | xargs; }
first=$(notes "$S")
settle
[[ $(notes "$B") == *office* ]] || shows "a query at the vessel gave '$first', and now the office's row is in no file: $(ls -m "$B")"
holds
