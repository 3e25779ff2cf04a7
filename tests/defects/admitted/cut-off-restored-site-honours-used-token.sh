#!/bin/bash
# Harm: security
# Needs: a restore, and a cut link
# Story: A token is issued, the office is backed up, and a vessel joins with the token. The office is restored, and can reach no other site.
#   Whoever finds the token, and can reach the office, gets the vessel's keys. Breaks P37.
. "$(dirname "$0")/../lib.sh"

sites bergen oslo
token=$(on bergen-1 invite --site skarv) || untried "no token"
join() { lab exec bergen-1 "$HAWSER" join --data "$T/$1" --listen 10.42.1.1:7500 --token "$token" "${@:2}"; }
must lab settle
must lab snapshot bergen backup
must join vessel
sleep 3
must on oslo-1 wait --site bergen --timeout 60
control || must lab cut bergen oslo
must lab roll-back bergen backup; must lab start bergen
join thief || join thief --rebuild || holds "the token was refused"
shows "the used token was honoured again"
