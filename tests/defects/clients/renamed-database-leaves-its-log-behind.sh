#!/bin/bash
# Harm: wrong answer
# Promise: P10
# Needs: plain use, and a cut
# Story: The vessel copies a database back from a laptop, with the journal of a killed program. Meanwhile the office renames it.
#   No query may find the transaction that the journal rolls back. In the control the office leaves the name alone.
# Cause: the save follows the rename, and the journal is a new file that does not. Its version is looked for only beside it.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must sqlite3 "$B/survey.db" "create table notes(text); insert into notes values ('base'); create table soundings(x)"
settle
must lab cut skarv
control || must mv "$B/survey.db" "$B/north.db"
must cp "$S/survey.db" "$T"
must python3 -c "import os, sqlite3
db = sqlite3.connect('$T/survey.db', isolation_level=None)
db.executescript('''insert into soundings values (randomblob(200000)); pragma cache_size = 2;
    begin; insert into notes values ('never'); update soundings set x = randomblob(200000)''')
os._exit(0)"
must grep -q never "$T/survey.db"
must cp "$T/survey.db" "$T/survey.db-journal" "$S"
must lab heal skarv
settle

rows=$(sqlite3 "$B"/*.db "select group_concat(text) from notes" 2>&1)
[ "$rows" = base ] || shows "the office reads $rows, in $(ls -m "$B")"
holds
