#!/bin/bash
# Harm: unavailable
# Needs: an old disk, and a node that falls silent
# Story: A vessel saves a file while it is cut off, and is then reset. Its old disk is started to deliver the file. The primary's node is paused
#   when it has taken a part of it. The old disk waits there for five minutes, although another office could take the file at once.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "%s"\n' bergen oslo skarv; echo 'link = { rate_mbit = 4, round_trip_ms = 20 }')
must lab settle
must lab cut skarv
head -c 6M /dev/urandom >"$T/survey"
must dd if="$T/survey" of="$(mnt skarv-1)/survey" bs=1M conv=fsync
must lab stop skarv
must lab snapshot skarv old
must on skarv-1 reset
must lab heal; must lab start skarv
must lab settle
must lab roll-back skarv old
must lab cut skarv oslo
control && must lab pause bergen
must lab start skarv
has_bytes() { [ "$(cat "$(data bergen-1)"/content/packs/*.pack | wc -c)" -gt "$1" ]; }
if ! control; then
    must within 60 has_bytes 500000
    must lab pause bergen
    has_bytes $((6 << 20)) && untried "the delivery was over before the pause"
fi
must lab heal
within 45 timeout 5 cmp "$T/survey" "$(mnt oslo-1)/survey"; delivered=$?
must lab resume bergen
[ $delivered = 0 ] || shows "after 45 s the save has not been delivered to the office that is up"
holds
