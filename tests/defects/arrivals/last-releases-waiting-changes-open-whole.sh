#!/bin/bash
# Story: A vessel on the last release keeps an old revision, a replaced folder and a file that another was moved over, since their successors' bytes are late.
#   It is upgraded at sea, and still has them all. The level is raised, the bytes come, and it has what the office has.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

must cp "${HAWSER_LAST:-$(dirname "$0")/../../../target/old/0ec16ca0}" "$T/last"
up --hawser "$T/last" < <(topology_of bergen skarv)
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir "$B/pkg" "$B/in"
for file in pkg/manual.dwg hull_v1.dwg deck.dwg keel.dwg notes.txt; do must save "$B/$file" "old $file"; done
settle
must on bergen-1 link skarv --wait '*.dwg'; settle
large() { must dd if=/dev/urandom of="$B/$1" bs=300k count=1 conv=fsync; }
large hull_v2.dwg; must rm "$B/hull_v1.dwg"
must mkdir "$B/pkg.new"; large pkg.new/manual.dwg; must rm -r "$B/pkg"; must mv "$B/pkg.new" "$B/pkg"
large in/deck.dwg; sleep 3; must mv "$B/in/deck.dwg" "$B/deck.dwg"
large keel.dwg
sleep 3; must rm "$B/notes.txt"
must within 90 test ! -e "$S/notes.txt"
files() { (cd "$S" && grep -r . | sort | paste -sd ,); }
kept="deck.dwg:old deck.dwg,hull_v1.dwg:old hull_v1.dwg,keel.dwg:old keel.dwg,pkg/manual.dwg:old pkg/manual.dwg"
[ "$(files)" = "$kept" ] || untried "the last release has: $(files)"

must lab cut skarv
for node in skarv-1 bergen-1; do must lab install $node "$(realpath "$HAWSER")"; must lab stop $node; must lab start $node; done
must within 60 test -d "$S/in"
[ "$(files)" = "$kept" ] || shows "after the upgrade the vessel has: $(files)"
must lab heal
must within 90 on bergen-1 raise-level --yes
must save "$B/raised" ""; must within 90 test -e "$S/raised"
[ "$(files)" = "$kept" ] || shows "at the new level the vessel has: $(files)"
must on bergen-1 link skarv --wait none; settle
diff -r "$B" "$S" || shows "the sites differ in the end"
[ -z "$(on skarv-1 conflicts --json | tr -d '[] \n')" ] || shows "there are conflicts: $(on skarv-1 conflicts)"
holds
