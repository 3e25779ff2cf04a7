#!/bin/bash
# Harm: wrong answer
# Promise: P195 (a shapefile that two sites change stays whole on both sides)
# Needs: plain use
# Story: A viewer aboard holds a shared lock on a shapefile's table while the office saves the table and the shapes. Then the viewer saves an index, and ends.
#   Every site is left with the new shapes beside the old table, under their real names, and the only copy is the new table. In the control nobody locks.
# Cause: only the locked part is frozen (crates/tree/src/shown/held/locks.rs), and `save_layer` (local/layers.rs) then saves the mixture that is shown as one layer.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
for part in dbf shp; do must save "$B/wrecks.$part" old; done
settle
program viewer
must does viewer "import fcntl; table = open('$S/wrecks.dbf')"
control || must does viewer "fcntl.lockf(table, fcntl.LOCK_SH)"
for part in dbf shp; do must save "$B/wrecks.$part" new; done
# A remedy may keep the shapes back too.
within 20 grep -q new "$S/wrecks.shp"
must save "$S/wrecks.qix" index
sleep 3
must does viewer "table.close()"
settle
for top in "$B" "$S"; do
    cmp -s "$top/wrecks.shp" "$top/wrecks.dbf" || shows "the layer is mixed: $(cd "$top" && grep . wrecks* | xargs)"
done
holds
