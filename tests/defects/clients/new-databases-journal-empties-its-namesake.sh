#!/bin/bash
# Harm: lost data
# Promise: P1, P4 (a copy or a record), P31 (`same-name`: both are kept); docs/semantics.md, SQLite (the site recovers a database and removes its hot journal)
# Needs: a cut, and a program that is ended in its first commit. SQLite has its default settings.
# Story: The vessel makes a new database, and the job is ended with SIGTERM in its first commit. The office has made a database of the same name.
#   When the link returns that keeps the name, and the vessel's hot journal lies beside it. The journal says that the database had no pages, so the next `select`,
#   at any site, empties the office's at every site. No record says so, and `hawser conflicts` still says "Both are kept".
#   In the control the vessel's database has had one commit before.
# Cause: `rolled_back` (crates/fs/src/sqlite/journal.rs) gives `None` if `database.size == 0`, so the journal is left, and sent. SQLite would have removed it.
#   Nothing ties a journal that is left to its database.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must lab cut skarv
must sqlite3 "$B/soundings.db" "create table notes(text); insert into notes values ('office')"
control && must sqlite3 "$S/soundings.db" "create table notes(text)"
# The signal comes just before its first write into the database.
strace -o "$T/calls" -P "$S/soundings.db" -e trace=pwrite64 -e inject=pwrite64:error=EIO:signal=TERM sqlite3 "$S/soundings.db" "create table depths(metres)" &
wait $! 2>/dev/null
must grep -q "killed by SIGTERM" "$T/calls"
must lab heal skarv
settle

notes() { for file in "$1"/soundings*.db; do sqlite3 "$file" "select text from notes" 2>&1; done | xargs; }
first=$(notes "$S")
settle
[[ $(notes "$B") == *office* ]] ||
    shows "a query at the vessel gave '$first'. The office's database now has $(wc -c <"$B/soundings.db") bytes. $(on skarv-1 unread | xargs -d '\n')"
holds
