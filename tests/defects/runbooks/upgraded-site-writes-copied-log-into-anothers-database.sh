#!/bin/bash
# Harm: lost data (it survives only in the history)
# Promise: P1, P10, P234, P236
# Needs: a fleet of 0.3.0 that has been upgraded and has not raised its level, and a cut
# Story: The crew copy a database in with its write-ahead log, while the office commits to it. The vessel's becomes the conflict copy, and the next `select`
#   writes the vessel's log into the office's database. The office's row is then in no file. 0.3.0 keeps both sides, and is the control.
# Cause: `notes_to_make` (tree/src/shown/companion.rs) makes the old kind of note at level 4 exactly, and the new kind from level 6. At level 5 it makes none.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
# shellcheck source=tests/defects/runbooks/releases.bash
. "$(dirname "$0")/releases.bash"

sites_of_last_release bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
control || upgrade bergen-1 skarv-1
must sqlite3 "$B/survey.db" "pragma journal_mode=wal; create table notes(text)"
settle
must lab cut skarv
must sqlite3 "$B/survey.db" "insert into notes values ('office')"

must mkdir "$T/laptop"
must cp "$S/survey.db" "$T/laptop"
must sqlite3 "$T/laptop/survey.db" "insert into notes values ('monday')"
must python3 -c "import os, sqlite3
db = sqlite3.connect('$T/laptop/survey.db', isolation_level=None); db.execute('insert into notes values (?)', ['tuesday']); os._exit(0)"
must cp "$T"/laptop/survey.db{,-wal} "$S"
must lab heal skarv
settle

notes() { for file in "$B"/survey*.db; do echo "${file##*/}: $(sqlite3 "$file" "select group_concat(text) from notes" 2>&1);"; done | xargs -d '\n'; }
left=$(notes)
# Both sides may be busy until the level is raised.
if [[ $left == *"database is locked"* ]]; then raise_level; left=$(notes); fi
[[ $left == *office* && $left == *monday,tuesday* ]] || shows "the rows that are left: $left"
holds
