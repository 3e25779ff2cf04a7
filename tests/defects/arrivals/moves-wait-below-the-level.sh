#!/bin/bash
# Story: A vessel is upgraded, and the office is not. The office moves a new drawing over an old one, and renames another just after a save.
#   While those bytes are late the vessel has both old files. It goes back to the last release, still has them, and ends with what the office has.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

must cp "${HAWSER_LAST:-$(dirname "$0")/../../../target/old/0ec16ca0}" "$T/last"
up --hawser "$T/last" < <(topology_of bergen skarv)
B=$(mnt bergen-1) S=$(mnt skarv-1)
vessel_runs() { must lab install skarv-1 "$(realpath "$1")"; must lab stop skarv-1; must lab start skarv-1; must within 60 test -d "$S/in"; }
must mkdir "$B/in"
for file in deck.dwg keel.dwg notes.txt; do must save "$B/$file" "old $file"; done
settle
must on bergen-1 link skarv --wait '*.dwg'; settle
vessel_runs "$HAWSER"
on skarv-1 status | grep -q 'wait for level 5' || shows "status does not say what waits for the level"

large() { must dd if=/dev/urandom of="$B/$1" bs=300k count=1 conv=fsync; }
large in/deck.dwg; large keel.dwg; sleep 3
must mv "$B/in/deck.dwg" "$B/deck.dwg"; must mv "$B/keel.dwg" "$B/issued.dwg"
sleep 3; must rm "$B/notes.txt"
must within 90 test ! -e "$S/notes.txt"
files() { (cd "$S" && grep -r . | sort | paste -sd ,); }
kept="deck.dwg:old deck.dwg,keel.dwg:old keel.dwg"
[ "$(files)" = "$kept" ] || shows "the upgraded vessel has: $(files)"

vessel_runs "$T/last"
[ "$(files)" = "$kept" ] || shows "back on the last release the vessel has: $(files)"
must on bergen-1 link skarv --wait none; settle
diff -r "$B" "$S" || shows "the sites differ in the end"
holds
