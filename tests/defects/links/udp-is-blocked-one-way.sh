#!/bin/bash
# Harm: nothing crosses
# Needs: a firewall that begins to drop UDP in one direction, under an open link
# Story: The office still hears the vessel, which no longer hears the office. Only the vessel can dial.
# shellcheck source-path=SCRIPTDIR
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/paths.bash"
voyage 200
carries skarv bergen 100k 60
drops skarv 'udp sport 7400'
carries skarv bergen 500k 90
carries bergen skarv 500k 60
grep -q 'uses TCP' "$(log skarv-1)" || shows "the log does not say that the link uses TCP"
holds
