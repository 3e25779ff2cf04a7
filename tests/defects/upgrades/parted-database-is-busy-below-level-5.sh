#!/bin/bash
# Harm: lost data
# Promise: P1, P10, P31
# Needs: a fleet that has not raised its level, and a cut
# Story: Below level 5 a log stays beside the name when its database becomes a conflict copy. SQLite must be kept from both sides until
#   the conflict is settled, or the level raised. Each side that is left must then have its own rows.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

must cp "${HAWSER_LAST:-$(dirname "$0")/../../../target/old/0ec16ca0}" "$T/last"
up --hawser "$T/last" < <(topology_of bergen skarv)
B=$(mnt bergen-1) S=$(mnt skarv-1) WAYS="original copy both raised"
for node in bergen-1 skarv-1; do must lab install $node "$HAWSER"; must lab stop $node; done
for node in bergen-1 skarv-1; do must lab start $node; done
must sqlite3 "$T/survey.db" "pragma journal_mode=wal; create table notes(text)"
for way in $WAYS; do must mkdir "$B/$way"; must cp "$T/survey.db" "$B/$way"; done
must sqlite3 "$T/survey.db" "insert into notes values ('monday')"
must python3 -c "import os, sqlite3
db = sqlite3.connect('$T/survey.db', isolation_level=None); db.execute('insert into notes values (?)', ['tuesday']); os._exit(0)"
settle
must lab cut skarv
for way in $WAYS; do
    must sqlite3 "$B/$way/survey.db" "insert into notes values ('office')"
    must cp "$T/survey.db" "$T/survey.db-wal" "$S/$way"
done
must lab heal skarv
settle

QUERY="select group_concat(text) from notes"
for file in "$B"/*/*.db "$S"/*/*.db; do refused "database is locked" sqlite3 "$file" "$QUERY" || shows "$file was read: $(cat "$T/refusal")"; done
check() {
    local rows
    rows=$(for file in "$B/$1"/*.db; do sqlite3 "$file" "$QUERY" 2>&1; done | sort | xargs -d '\n')
    [ "$rows" = "$2" ] || shows "$1 has $rows, in $(ls -m "$B/$1")"
}
must on bergen-1 conflicts
for way in original copy both; do must on bergen-1 resolve --keep $way "$B/$way/survey.db"; done
check original office
check copy monday,tuesday
check both "monday,tuesday office"
must within 90 on bergen-1 raise-level --yes
settle
check raised "monday,tuesday office"
holds
