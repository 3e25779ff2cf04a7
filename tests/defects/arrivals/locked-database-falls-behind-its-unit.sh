#!/bin/bash
# Harm: wrong answer
# Story: In a marked folder the office adds a row to a database, and then saves an index that names the row. A program aboard is reading the database, so
#   the new version waits for its lock. The index shows all the same. In the control nobody reads.
# Cause: a lock freezes one file after its entry has been admitted, so the unit's later entries do not wait.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir "$B/map"; must "$HAWSER" unit "$B/map"
must sqlite3 "$B/map/tiles.db" 'create table tiles(name)'; must save "$B/map/index" "no tiles"
settle
program reader
control || must does reader "import sqlite3; db = sqlite3.connect('$S/map/tiles.db'); db.execute('begin'); db.execute('select * from tiles').fetchall()"
must sqlite3 "$B/map/tiles.db" "insert into tiles values('north')"; sleep 3
must save "$B/map/index" north
within 15 grep -q north "$S/map/index" || holds "the index waits"
[ "$(sqlite3 "$S/map/tiles.db" 'select * from tiles')" = north ] || shows "the index names a row that is not there"
holds
