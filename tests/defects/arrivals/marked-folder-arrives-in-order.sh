#!/bin/bash
# Story: A program writes a large tile and then an index that names it, in a folder that its owner has marked with `hawser unit`, and in one that nobody has.
#   The vessel shows the marked index only with its tile, also after a restart, and says what it waits for. `fetch` of the index brings the tile.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must install -d -o 7001 -g 7001 -m 777 "$B"/{marked,plain,unmarked}
for folder in marked plain unmarked; do must save "$B/$folder/index" "no tiles"; done
refused "only the owner" as 7002 "$HAWSER" unit "$B/marked" || shows "anybody may mark a folder"
refused "not a directory" "$HAWSER" unit "$B/marked/index" || shows "a file can be marked"
refused "not inside a Hawser mount" "$HAWSER" unit "$T" || shows "a folder outside the mount can be marked"
for folder in marked unmarked; do must as 7001 "$HAWSER" unit "$B/$folder"; done
must as 7001 "$HAWSER" unit --off "$B/unmarked"
must on bergen-1 link skarv --wait '*.tif'
settle

for folder in marked plain unmarked; do
    must dd if=/dev/urandom of="$B/$folder/north.tif" bs=300k count=1
    must save "$B/$folder/index" north.tif
done
for folder in plain unmarked; do within 60 grep -q north "$S/$folder/index" || shows "the $folder index waits"; done
is_waiting() { on skarv-1 status | grep -q '^Not shown  2 changes, until the bytes of marked/north.tif are here'; }
within 60 is_waiting || shows "status says: $(on skarv-1 status)"
must lab restart skarv
must within 60 test -d "$S/marked"
[ "$(cat "$S/marked/index")" = "no tiles" ] || shows "the index names a tile that is not there"
on skarv-1 status "$S/marked/index" | grep -q "until the bytes of marked/north.tif" || shows "status says: $(on skarv-1 status "$S/marked/index")"
grep -q "marked/index: its change waits for marked/north.tif" "$S/.hawser/status.txt" || shows "status.txt says: $(cat "$S/.hawser/status.txt")"

on skarv-1 fetch "$S/marked/index" || shows "fetch fails"
diff -r "$B/marked" "$S/marked" || shows "fetch has not brought the index with its tile"
[ ! -e "$S/plain/north.tif" ] || shows "fetch has brought another folder's tile"
holds
