#!/bin/bash
# Harm: lost commits
# Needs: a database that was left with its log
# Story: Ola opens a database that has a write-ahead log, which goes. Kari commits. Undoing Ola's changes, or everybody's while the
#   database is locked, does not put the old log beside her version. Going back with both gives the old database.
# shellcheck source=/dev/null disable=SC2016,SC2154
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/past.bash"
init_lone_node
must start_lone_node
cd "$M" || exit 2
sql() { as "$1" /usr/bin/python3 -c 'import os, sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None)
for step in sys.argv[2:]:
    if step == "crash": os._exit(0)
    for row in db.execute(step): print(*row, end="")
db.close()' "${@:2}"; }
must sql 0 "$T/a.db" 'pragma journal_mode=wal' 'create table t(x)' 'insert into t values(1)' crash
must install -d -m 777 db
must install -m 666 "$T/a.db" "$T/a.db-wal" db
mark
must sql 7001 db/a.db 'insert into t values(2)'
must "$HAWSER" log
must sql 7002 db/a.db 'insert into t values(3)'

has() { [ "$(sql 0 "$1/a.db" 'select x from t')" = "$2" ] || shows "$3"; }
"$HAWSER" restore db --at "$before" --by 7001 --to copy --yes >/dev/null 2>&1
"$HAWSER" restore db --at "$before" --by 7001 --yes >"$T/said" 2>&1
has db 123 "undoing Ola's changes loses Kari's commit"
has copy 123 "the copy has an old log beside a newer database"
grep -q 'left out db/a.db-wal' "$T/said" || shows "it keeps quiet about the log"
flock db/a.db "$HAWSER" restore db --at "$before" --yes >/dev/null 2>&1
has db 123 "the log came back without its locked database"
"$HAWSER" restore db/a.db-wal --at "$before" --yes >/dev/null 2>&1
has db 123 "the log came back alone"
! "$HAWSER" log db/a.db 2>&1 | grep wal || shows "another file's changes are listed"
back db --to whole
has whole 1 "the copy lacks the log"
back db
has db 1 "the two did not come back together"
back db/a.db --to whole/alone.db
[ "$(sql 0 whole/alone.db 'select x from t')" = 1 ] || shows "a copy of the database alone lacks its log"
back db/a.db
has db 1 "the database alone came back without its log"
holds
