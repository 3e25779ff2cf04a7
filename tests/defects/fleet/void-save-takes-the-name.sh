#!/bin/bash
# Harm: wrong answer
# Needs: a thief, and one fault
# Story: A revoked vessel changes a database in WAL mode twice, and one that has not heard brings that ashore. Such a save claims the file's name,
#   so every program then opened the thief's database, and the firm's own was the conflict copy.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sql() {
    python3 -c 'import sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None)
for statement in sys.argv[2:]: print(*(row[0] for row in db.execute(statement)))
db.close()' "$@"
}
sites bergen skarv terne
B=$(mnt bergen-1) S=$(mnt skarv-1) V=$(mnt terne-1)
must sql "$B/parts.db" "pragma journal_mode = wal" "create table parts (name)" "insert into parts values ('keel')"
settle
must lab cut bergen
must on bergen-1 site revoke skarv --yes
for name in first late; do
    must sql "$S/parts.db" "update parts set name = '$name'"
    must within 90 cmp "$S/parts.db" "$V/parts.db"
done
must lab stop skarv
must lab heal
must on bergen-1 wait --site terne
must on terne-1 wait --site bergen
must on bergen-1 wait --site terne
for root in "$B" "$V"; do
    [ "$(sql "$root/parts.db" "select * from parts")" = keel ] || shows "the thief's database has the name"
    grep -q late "$root/parts (conflict"* || shows "the late save is lost"
done
holds
