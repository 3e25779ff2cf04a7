#!/bin/bash
# Harm: wrong answer
# Promise: a shapefile stays whole, and gets one whole copy; a stale save of one part leaves two whole layers
# Needs: plain use
# Story: A program aboard holds a lock on a shapefile's table, so the office's new layer waits. It writes the table and closes it. Every site gets a copy of
#   that table alone, without the shapes that its rows belong to. In the control it keeps the lock until its save has left.
# Cause: see journal/bugs/locked-save-leaves-copy-of-one-part.md.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
for part in dbf shp shx; do must save "$B/wrecks.$part" old; done
settle
program editor
must does editor "import fcntl; table = open('$S/wrecks.dbf', 'r+'); fcntl.lockf(table, fcntl.LOCK_SH)"
for part in dbf shp shx; do must save "$B/wrecks.$part" new; done
sleep 7
must does editor "table.write('mine'); table.flush(); os.fsync(table.fileno())"
! control || sleep 8
must does editor "table.close()"
settle
settle
must grep -q mine "$B"/wrecks*.dbf
grep -q old "$B"/wrecks*.shp || shows "the edited table has no shapes: $(ls -m -w 0 "$B")"
holds
