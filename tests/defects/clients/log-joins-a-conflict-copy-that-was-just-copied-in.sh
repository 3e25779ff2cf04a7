#!/bin/bash
# Harm: lost data
# Promise: P1, P10, P31
# Needs: plain use, and a conflict that nobody has settled
# Story: A database that the crew have copied in has just become a conflict copy. They work on the office's version on a laptop, and copy it back with its log,
#   which comes first or alone. The conflict copy must stay as it is. The log must be listed, and the name must have its rows once it is moved there.
#   In the control the database is copied first.
# Cause: a new log beside another site's version went to this site's conflict copy, if that was copied in less than ten minutes before.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
WAYS="first alone"
for way in $WAYS; do
    must mkdir "$B/$way" "$T/$way"
    must sqlite3 "$B/$way/survey.db" "pragma journal_mode=wal; create table notes(text)"
done
settle
must lab cut skarv
for way in $WAYS; do
    must sqlite3 "$B/$way/survey.db" "insert into notes values ('office')"
    must cp "$S/$way/survey.db" "$T/$way"
    must sqlite3 "$T/$way/survey.db" "insert into notes values ('vessel')"
    must cp "$T/$way/survey.db" "$S/$way"
done
must lab heal skarv
settle

for way in $WAYS; do
    must cp "$S/$way/survey.db" "$T/$way"
    must python3 -c "import os, sqlite3
db = sqlite3.connect('$T/$way/survey.db', isolation_level=None); db.execute('insert into notes values (?)', ['laptop']); os._exit(0)"
    ! control || must cp "$T/$way/survey.db" "$S/$way"
    must cp "$T/$way/survey.db-wal" "$S/$way"
    [ "$way" = alone ] || must cp "$T/$way/survey.db" "$S/$way"
done
settle

QUERY="select group_concat(text) from notes"
for way in $WAYS; do
    copy=$(sqlite3 "$B/$way"/survey?*.db "$QUERY" 2>&1)
    [ "$copy" = vessel ] || shows "the conflict copy has '$copy' ($way)"
    if ! control; then
        on bergen-1 conflicts | grep -q "$way/.*db-wal" || shows "the log is not listed, in $(ls -m "$B/$way")"
        must mv "$B/$way"/survey?*.db-wal "$B/$way/survey.db-wal"
    fi
    named=$(sqlite3 "$B/$way/survey.db" "$QUERY" 2>&1)
    [ "$named" = office,laptop ] || shows "the name has '$named' ($way)"
done
holds
