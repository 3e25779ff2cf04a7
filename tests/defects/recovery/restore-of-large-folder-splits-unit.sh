#!/bin/bash
# Harm: wrong answer
# Promise: a unit keeps its order, and a shapefile stays whole
# Needs: a restore of a folder with over 64 files, and a slow link
# Story: The office restores a deleted folder, in which 63 notes come before a shapefile. The vessel has never had its bytes. It shows the shapefile's table
#   without its shapes, for as long as those take on the link. In the control there are fewer notes.
# Cause: see journal/bugs/restore-of-large-folder-splits-unit.md.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
up <<TOML
[[site]]
name = "bergen"
[[site]]
name = "skarv"
link = { rate_mbit = 1, round_trip_ms = 50 }
TOML
S=$(mnt skarv-1) B=$(mnt bergen-1)
must lab cut skarv
must mkdir "$B/survey"
control && notes=10 || notes=63
for note in $(seq "$notes"); do echo "$note" >"$B/survey/a$note"; done
for part in dbf shx; do must save "$B/survey/map.$part" "$part"; done
# This takes the link over four minutes.
must dd if=/dev/urandom of="$B/survey/map.shp" bs=1M count=32 conv=fsync status=none
must on bergen-1 wait --site bergen
must rm -r "$B/survey"
must on bergen-1 wait --site bergen
must lab heal
must lab settle
must on bergen-1 restore "$B/survey"
must save "$B/note" later
must within 90 test -e "$S/note"
is_split() { [ -e "$S/survey/map.dbf" ] && [ ! -e "$S/survey/map.shp" ]; }
! within 3 is_split || shows "the vessel has only a part of the shapefile: $(cd "$S/survey" && ls -m map.*)"
holds
