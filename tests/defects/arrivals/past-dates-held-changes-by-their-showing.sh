#!/bin/bash
# Story: In a marked folder the office saves a large part, and then saves, renames and deletes other files. The vessel shows none of that until the part has come.
#   It also skips a large save of another file, which a short one replaces. `.hawser/past` aboard has what was shown, both during the wait and after it.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir "$B/pump"
must on bergen-1 unit "$B/pump"
for file in pump/saved pump/renamed pump/deleted skipped.dwg marker; do must save "$B/$file" old; done
settle
must on bergen-1 link skarv --wait '*.dwg'; settle
for file in pump/part.dwg skipped.dwg; do must dd if=/dev/urandom of="$B/$file" bs=300k count=1 conv=fsync; done
must save "$B/pump/saved" new; must mv "$B/pump/renamed" "$B/pump/issued"; must rm "$B/pump/deleted"
sleep 3; must rm "$B/marker"
must within 90 test ! -e "$S/marker"
sleep 1; THEN=$(date -u +%F_%H.%M.%SZ); sleep 2
files() { (cd "$1" && grep -r . 2>&1 | sort | paste -sd ,); }
shown=pump/deleted:old,pump/renamed:old,pump/saved:old,skipped.dwg:old
[ "$(files "$S")" = $shown ] || untried "the vessel shows: $(files "$S")"
[ "$(files "$S/.hawser/past/$THEN")" = $shown ] || shows "during the wait its past has: $(files "$S/.hawser/past/$THEN")"

must truncate -s 0 "$B/skipped.dwg"
must within 90 test ! -s "$S/skipped.dwg"
must on bergen-1 link skarv --wait none; settle
must diff -r "$B" "$S"
[ "$(files "$S/.hawser/past/$THEN")" = $shown ] || shows "afterwards its past has: $(files "$S/.hawser/past/$THEN")"
holds
