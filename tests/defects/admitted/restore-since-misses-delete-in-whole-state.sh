#!/bin/bash
# Harm: wrong answer
# Promise: P84 (`--since` also brings what this site only heard of in that time)
# Needs: a wrong clock, and a takeover
# Story: Oslo, whose clock is a day slow, takes over from Bergen and deletes a report. Bergen has made commits of its own, and so comes
#   back by Oslo's whole state. `restore --since` there succeeds without the report. In the control Oslo's clock is right.
# Cause: only entries that came by the log had a time of arrival.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(echo 'adjustable_clocks = true'; topology_of bergen oslo)
B=$(mnt bergen-1) O=$(mnt oslo-1)
control || must lab clock oslo -- -86400
must mkdir "$O/reports"
must save "$O/reports/first" report
settle
must lab cut bergen
sleep 3
began=$SECONDS
sleep 5
must save "$B/note" note
must on bergen-1 wait --site bergen --timeout 60
must within 90 on oslo-1 primary take-over --authority "$(data bergen-1)/identity" --yes
must rm "$O/reports/first"
must on oslo-1 wait --site oslo --timeout 80
must lab heal
must within 90 test ! -e "$B/reports/first"
settle
must on bergen-1 restore "$B/reports" --since "$((SECONDS - began))s"
[ -e "$B/reports/first" ] || shows "the restore succeeded without the report"
holds
