#!/bin/bash
# Harm: a crash
# Promise: P22, P234, P235
# Needs: a site that is half-way through its upgrade from 0.3.0
# Story: Two of a site's three nodes have been upgraded. A program there reads a database in a marked folder, while another site adds a row to it.
#   Somebody asks for the status on the third node, which panics and loses its mount. In the control nobody reads the database.
# Cause: the leader stores `Blocker::Lock` (tree/src/shown/held/locks.rs) at any level, and 0.3.0 cannot read that row.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
# shellcheck source=tests/defects/runbooks/releases.bash
. "$(dirname "$0")/releases.bash"

sites_of_last_release bergen skarv:3
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir "$B/map"; must "$HAWSER" unit "$B/map"
must sqlite3 "$B/map/tiles.db" 'create table tiles(name)'
settle
upgrade skarv-1 skarv-2
for _ in 1 2 3 4 5; do [ "$(lab leader skarv)" != skarv-3 ] || change_to "$LAST" skarv-3; done

program reader
control || must does reader "import sqlite3; db = sqlite3.connect('$S/map/tiles.db', timeout=60); db.execute('begin'); db.execute('select * from tiles').fetchall()"
must sqlite3 -cmd ".timeout 60000" "$B/map/tiles.db" "insert into tiles values('north')"
is_held_up() { on skarv-1 status | grep -q "tiles.db is locked"; }
if control; then settle; else within 120 is_held_up; fi

has_answered_or_panicked() { on skarv-3 status || grep -q panicked "$(log skarv-3)"; }
must within 120 has_answered_or_panicked
! grep -q panicked "$(log skarv-3)" || shows "the node of 0.3.0 says: $(grep -m 1 -A 1 panicked "$(log skarv-3)" | tail -n 1)"
holds
