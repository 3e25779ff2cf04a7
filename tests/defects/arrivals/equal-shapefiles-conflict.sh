#!/bin/bash
# Harm: needless copy
# Story: The office and a vessel that is out of reach each copy the same delivered shapefile into one folder. Equal files merge, and these did in release 0.2.
#   Now every part gets a conflict copy with the same bytes. In the control the files are no layer.
# Cause: `save_with_layer` keeps each part apart from every other entry's, and nothing compares whole layers.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir "$T/delivery"
for part in shp shx dbf; do echo "$part" >"$T/delivery/wrecks.$part$(control && echo .txt)"; done
must lab cut skarv
must cp "$T"/delivery/* "$B"; must cp "$T"/delivery/* "$S"
sleep 3; must lab heal; settle
diff -r -x .hawser "$T/delivery" "$B" || shows "the office has: $(ls -m "$B")"
holds
