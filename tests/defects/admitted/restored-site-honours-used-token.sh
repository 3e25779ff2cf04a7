#!/bin/bash
# Harm: security
# Needs: one fault
# Story: A token is issued, the office is backed up, and a vessel joins with the token. The office is restored, and catches up with the fleet.
#   Whoever finds the token can then use it again, and gets the vessel's keys. docs/security.md admits it. Breaks P37.
. "$(dirname "$0")/../lib.sh"

sites bergen oslo
token=$(on bergen-1 invite --site skarv) || untried "no token"
join() { lab exec oslo-1 "$HAWSER" join --data "$T/$1" --listen 10.42.2.1:7500 --token "$token" "${@:2}"; }
must lab settle
control || must lab snapshot bergen backup
must join vessel
! control || must lab snapshot bergen backup
sleep 3
must on oslo-1 wait --site bergen --timeout 60
must lab roll-back bergen backup; must lab start bergen
must on bergen-1 wait --site oslo --timeout 60
join thief || join thief --rebuild || holds "the token was refused"
shows "the used token was honoured again"
