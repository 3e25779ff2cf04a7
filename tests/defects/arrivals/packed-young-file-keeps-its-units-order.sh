#!/bin/bash
# Harm: wrong answer
# Story: In a marked folder a program removes a file, writes a tile, lists it in an index, and then packs the tile into an atlas, all within a second. The tile's
#   removal joined its draft, which so fell behind the index. The vessel showed the index with neither the tile nor the atlas, which the office never had.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir "$B/map"; must "$HAWSER" unit "$B/map"
must save "$B/map/index" "no tiles"; must save "$B/map/outdated" x
must on bergen-1 link skarv --wait '*.tif'; settle
must python3 -c 'import os, sys
os.chdir(sys.argv[1]); os.remove("outdated")
for name, body in ("north", b"a tile"), ("index", b"north"), ("atlas.tif", os.urandom(300_000)):
    with open(name, "wb") as file: file.write(body)
os.remove("north")' "$B/map"
sleep 5; must mkdir "$B/end"; must within 90 test -d "$S/end"
sleep 2
! grep -q north "$S/map/index" || [ -e "$S/map/north" ] || shows "the index names a tile that is not there"
must on bergen-1 link skarv --wait none; settle
diff -r "$B" "$S" || shows "the sites differ in the end"
holds
