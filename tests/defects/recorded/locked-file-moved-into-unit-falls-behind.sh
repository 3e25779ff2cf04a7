#!/bin/bash
# Harm: wrong answer
# Promise: P194 (one site's changes to a marked folder show elsewhere in order)
# Needs: plain use
# Story: The office moves a tile into a marked folder, and then saves an index there that names it. A program aboard has a shared lock on the tile, at its old place.
#   The vessel shows the new index, and no tile beside it. In the control nobody locks.
# Cause: `lock_in_way_of` (crates/tree/src/shown/held/locks.rs) counts a lock only at a place that lies in a unit. So the move is admitted, and then frozen.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir "$B/map"; must "$HAWSER" unit "$B/map"
must save "$B/map/index" "no tiles"; must save "$B/north" tile
settle
program reader
control || must does reader "import fcntl; tile = open('$S/north'); fcntl.flock(tile, fcntl.LOCK_SH)"
must mv "$B/north" "$B/map"
must save "$B/map/index" north
within 20 grep -q north "$S/map/index" || holds "the index waits"
[ -e "$S/map/north" ] || shows "the index names a tile that is not there"
holds
