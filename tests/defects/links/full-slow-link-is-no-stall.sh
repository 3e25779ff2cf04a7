#!/bin/bash
# Harm: a slow link is reopened again and again, and ends on TCP, where nothing passes the backlog
# Needs: a link of 0.1 Mbit/s, and more to send than it carries
# Story: The link is full, and so loses some of what it is given. That is taken for a stall.
# shellcheck source-path=SCRIPTDIR
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/paths.bash"
up < <(printf '[[site]]\nname = "bergen"\n[[site]]\nname = "skarv"\nlink = { rate_mbit = 0.1, round_trip_ms = 100 }\n')
carries bergen skarv 400k 180
! grep -i 'stall\|uses TCP' "$(log skarv-1)" "$(log bergen-1)" || shows "a link that is only full has been given up"
holds
