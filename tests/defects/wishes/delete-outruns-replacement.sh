#!/bin/bash
# Harm: a vessel is left without a drawing
# Needs: a link that drops
# Story: Bergen saves a new revision and removes the old one: on the mount, through Samba, and by replacing a whole folder. The delete reached the vessel
#   at once and the bytes did not, so when the link dropped it had neither until the link was back.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must lab share bergen-1
must mkdir "$B/pkg" "$B/plans"
for file in pkg/manual.pdf hull_v1.dwg "plans/GA rev A.3dm" notes.txt; do must save "$B/$file" old; done
settle
must lab reshape skarv --rate-mbit 0.3 --round-trip-ms 100 --loss-percent 0

revision() { must dd if=/dev/urandom of="$1" bs=1M count=8 conv=fsync; }
cd "$B" || exit 2
revision hull_v2.dwg; must rm hull_v1.dwg
must mkdir pkg.new; revision pkg.new/manual.pdf; must rm -r pkg; must mv pkg.new pkg
revision "$T/new"
must lab exec bergen smbclient //127.0.0.1/tree -U root%root -c "cd plans; put $T/new \"GA rev B.3dm\"; del \"GA rev A.3dm\""
must rm notes.txt
within 120 test ! -e "$S/notes.txt" || shows "a delete that has no revision is held back"
must lab cut skarv; must lab stop skarv-1; must lab start skarv-1

must within 60 test -d "$S/plans"
files() { (cd "$S" && find . -type f | sort | paste -sd ,); }
[ "$(files)" = "./hull_v1.dwg,./pkg/manual.pdf,./plans/GA rev A.3dm" ] || shows "at sea the vessel has only: $(files)"
[ "$(cat "$S"/hull_v1.dwg "$S"/*/* | xargs)" = "old old old" ] || shows "the old revisions cannot be read"
on skarv-1 conflicts | grep pkg && shows "a folder that only waits is listed as a conflict"

must lab reshape skarv --rate-mbit 200 --round-trip-ms 10 --loss-percent 0; must lab heal skarv; settle
[ "$(files)" = "./hull_v2.dwg,./pkg/manual.pdf,./plans/GA rev B.3dm" ] || shows "in the end the vessel has: $(files)"
cmp "$B/pkg/manual.pdf" "$S/pkg/manual.pdf" || shows "the old manual has stayed"
holds "the vessel had the old revisions until it had the new"
