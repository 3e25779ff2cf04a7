#!/bin/bash
# Harm: lost data
# Promise: P1, P7, P10; docs/semantics.md, SQLite (other sites get the database "always whole"; the site recovers a database whose node died)
# Needs: two sites write one database, and a node is stopped cleanly in a transaction
# Story: With `journal_mode=truncate` or `persist` the journal stays, so the office sends an empty one with its version. The vessel has committed a row, and is in
#   a large transaction as the link returns. Its node is restarted. Its database and its hot journal become conflict copies under names that do not match, and nothing
#   is rolled back. The one file with the vessel's commit has half a transaction and fails `integrity_check`, at every site. The control has `journal_mode=delete`.
# Cause: (by reading) when the node's locks end, `keep_name` (crates/tree/src/local/hold.rs) does not keep the office's incoming journal from the name.
#   `try_to_clear_up` (crates/fs/src/sqlite/closing.rs) finds the journal by name, sees the office's, and releases the half-written database as it is.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
mode=truncate
control && mode=delete
must sqlite3 "$B/stock.db" "create table notes(text); create table bins(count, picture); insert into bins select 0, randomblob(3000) from generate_series(1, 100)"
settle
must lab cut skarv
must sqlite3 "$B/stock.db" "pragma journal_mode=$mode; insert into notes values ('office')"
program writer
must does writer "import sqlite3; db = sqlite3.connect('$S/stock.db', isolation_level=None)
db.executescript('''pragma journal_mode=$mode; pragma cache_size=20; insert into notes values ('vessel')''')
db.execute('begin'); db.execute('update bins set count = 1, picture = randomblob(5000)')"
must save "$B/later" x
must lab heal skarv
must within 60 test -s "$S/later"
must lab stop skarv
must lab start skarv
settle; settle

for file in "$B"/stock*.db; do
    said=$(sqlite3 "$file" "select text from notes; select sum(count) from bins; pragma integrity_check(1)" 2>&1 | xargs -d '\n')
    [[ $said == *" 0 ok" ]] || shows "${file##*/} gives: $said. The folder has: $(cd "$B" && printf '%s; ' stock*)"
done
holds
