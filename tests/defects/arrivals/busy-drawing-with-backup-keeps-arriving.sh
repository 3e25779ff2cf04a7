#!/bin/bash
# Story: An editor saves a drawing again and again, faster than the link can carry it, and keeps the one before as a backup. Each save waited for both files,
#   and one was always superseded before the other had landed. So the vessel kept the first version for as long as the office went on working.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(topology_of bergen skarv; echo 'link = { rate_mbit = 4, round_trip_ms = 100 }')
B=$(mnt bergen-1) S=$(mnt skarv-1)
write() {
    { echo "$1"; head -c 700k /dev/urandom; } >"$B/sav$1.tmp" &&
        rm -f "$B/hull.bak" && mv "$B/hull.dwg" "$B/hull.bak" && mv "$B/sav$1.tmp" "$B/hull.dwg"
}
must save "$B/hull.dwg" 0; settle
keep_writing() { local round=0; while [ ! -e "$T/stop" ] && write $((++round)); do sleep 0.5; done; }
beside keep_writing
writer=$!

last=0 steps=0 end=$((SECONDS + 150))
while [ $steps -lt 4 ]; do
    [ $SECONDS -lt $end ] || shows "the vessel stays at round $last, and the office is at $(head -n 1 "$B/hull.dwg")"
    round=$(head -n 1 "$S/hull.dwg") || shows "the vessel has no drawing"
    [ "$round" = "$last" ] || last=$round steps=$((steps + 1))
    sleep 0.1
done
touch "$T/stop"; wait $writer; settle
diff -r "$B" "$S" || shows "the sites differ in the end"
holds
