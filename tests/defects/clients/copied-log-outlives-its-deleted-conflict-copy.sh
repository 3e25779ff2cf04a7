#!/bin/bash
# Harm: lost data (it survives only in the history)
# Promise: P1, P10
# Needs: plain use, and a cut
# Story: A database that was copied in with its log becomes a conflict copy. Somebody deletes that with `rm` before SQLite has opened either side.
#   The next query writes its log into the office's database. In the control there is no log.
# Cause: a parted log is recognised only while its database is still shown (`parted_logs`).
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

must rm "$B"/survey?*.db
left=$(sqlite3 "$B/survey.db" "select group_concat(text) from notes" 2>&1)
[ "$left" = office ] || shows "the office's database has: $left"
holds
