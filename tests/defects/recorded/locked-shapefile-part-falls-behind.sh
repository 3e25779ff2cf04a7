#!/bin/bash
# Harm: wrong answer
# Promise: P194 (one site's changes to a shapefile show elsewhere in order; a file that is locked delays all that follows it in its unit)
# Needs: plain use
# Story: A program aboard holds a shared lock on a shapefile's table. The office saves the table, and then the shapes. The vessel now shows the new shapes
#   beside the old table, which no site ever had, to every program and for as long as the lock lasts. In the control nobody locks.
# Cause: `lock_in_way_of` (crates/tree/src/shown/held/locks.rs) holds an entry only if the locked place is in a git directory or a marked folder.
#   A shapefile's entry is admitted, and only its locked part is frozen.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
for part in dbf shp; do must save "$B/wrecks.$part" old; done
settle
program reader
control || must does reader "import fcntl; table = open('$S/wrecks.dbf'); fcntl.lockf(table, fcntl.LOCK_SH)"
for part in dbf shp; do must save "$B/wrecks.$part" new; done
within 20 grep -q new "$S/wrecks.shp" || holds "the shapes wait"
grep -q new "$S/wrecks.dbf" || shows "the vessel has the new shapes beside the old table"
holds
