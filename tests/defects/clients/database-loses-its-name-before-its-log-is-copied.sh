#!/bin/bash
# Harm: lost data
# Promise: P1, P10, P31
# Needs: plain use
# Story: The crew copy a database back from a laptop, and then its log. The office's commit arrives between the two, and takes the name.
#   The log must be listed and go into neither side. Once it is moved beside the copy, each side must have its own rows. In the control the log is copied before that commit arrives.
# Cause: a log was taken to belong to whichever version had the name when it was closed.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must sqlite3 "$B/survey.db" "pragma journal_mode=wal; create table notes(text)"
settle
must lab cut skarv
must sqlite3 "$B/survey.db" "insert into notes values ('office')"
must cp "$S/survey.db" "$T"
must sqlite3 "$T/survey.db" "insert into notes values ('monday')"
must python3 -c "import os, sqlite3
db = sqlite3.connect('$T/survey.db', isolation_level=None); db.execute('insert into notes values (?)', ['tuesday']); os._exit(0)"

must cp "$T/survey.db" "$S"
! control || must cp "$T/survey.db-wal" "$S"
must lab heal skarv
settle
control || must cp "$T/survey.db-wal" "$S"
settle

if ! control; then
    for site in "$S" "$B"; do
        must cp -r "$site/." "$T/seen"
        rows=$(for file in "$T"/seen/*.db; do sqlite3 "$file" "select group_concat(text) from notes" 2>&1; done | sort | xargs -d '\n')
        [ "$rows" = "monday office" ] || shows "before the log is moved the rows are $rows, in $(ls -m "$site")"
        must rm -r "$T/seen"
    done
    on skarv-1 conflicts | grep -q 'db-wal' || shows "the log is not listed, in $(ls -m "$S")"
    copy=$(echo "$S"/survey?*.db)
    must mv "$S"/survey?*.db-wal "$copy-wal"
    settle
fi
for site in "$S" "$B"; do
    rows=$(for file in "$site"/*.db; do sqlite3 "$file" "select group_concat(text) from notes" 2>&1; done | sort | xargs -d '\n')
    [ "$rows" = "monday,tuesday office" ] || shows "the rows are $rows, in $(ls -m "$site")"
    settle
done
holds
