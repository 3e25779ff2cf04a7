#!/bin/bash
# Harm: lost data (it survives only in the history, with a record at the reader's site)
# Promise: P1, P10 (no mixture), P31 (`edit-edit`: both are kept); docs/semantics.md, SQLite ("Two sites that both write get a conflict copy")
# Needs: plain use, and a cut
# Story: The crew work on a database on a laptop, and copy it back with its write-ahead log, as SQLite's manual tells them to. The office has committed to it meanwhile.
#   The vessel's database becomes the conflict copy, but its log stays beside the name. The next `select`, at any site, writes that log into the office's database.
#   The office's row is then in no file, and the vessel's copy lacks its last commit. In the control the laptop's program has closed, so there is no log.
# Cause: a log that was copied in is a file of its own, and does not follow its database into a conflict (crates/tree/src/shown). Only a locked database
#   keeps its name, or takes its companions along.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must sqlite3 "$B/survey.db" "pragma journal_mode=wal; create table notes(text)"
settle
must lab cut skarv
must sqlite3 "$B/survey.db" "insert into notes values ('office')"

must mkdir "$T/laptop"
must cp "$S/survey.db" "$T/laptop"
must sqlite3 "$T/laptop/survey.db" "insert into notes values ('monday')"
program laptop
must does laptop "import sqlite3; db = sqlite3.connect('$T/laptop/survey.db'); db.execute('insert into notes values (?)', ['tuesday']); db.commit()"
control && must does laptop "db.close()"
must cp "$T"/laptop/* "$S"
must lab heal skarv
settle

notes() { for file in "$1"/survey*.db; do echo "${file##*/}: $(sqlite3 "$file" "select group_concat(text) from notes" 2>&1);"; done | xargs -d '\n'; }
notes "$S" >/dev/null
settle
left=$(notes "$B")
[[ $left == *office* && $left == *monday,tuesday* ]] || shows "the rows that are left: $left $(on skarv-1 unread | xargs -d '\n')"
holds
