#!/bin/bash
# Story: A program in a marked folder rewrites its data and then its index, faster than the link can carry them. The vessel still moves on from one
#   state to a later one, and never has an index that is ahead of its data.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(topology_of bergen skarv; echo 'link = { rate_mbit = 4, round_trip_ms = 100 }')
B=$(mnt bergen-1)/model S=$(mnt skarv-1)/model
must mkdir "$B"; must "$HAWSER" unit "$B"
write() {
    local part
    for part in a b; do { echo "$1"; head -c 400k /dev/urandom; } >"$B/$part" || return; done
    echo "$1" >"$B/index"
}
must write 0; settle
keep_writing() { local round=0; while [ ! -e "$T/stop" ] && write $((++round)); do sleep 0.5; done; }
beside keep_writing
writer=$!

last=0 steps=0 end=$((SECONDS + 150))
while [ $steps -lt 6 ]; do
    [ $SECONDS -lt $end ] || shows "the vessel stays at round $last, and the office is at $(cat "$B/index")"
    index=$(cat "$S/index")
    for part in a b; do [ "$(head -n 1 "$S/$part")" -ge "$index" ] || shows "the index of round $index is ahead of $part"; done
    [ "$index" = "$last" ] || last=$index steps=$((steps + 1))
    sleep 0.1
done
touch "$T/stop"; wait $writer; settle
diff -r "$B" "$S" || shows "the sites differ in the end"
holds
