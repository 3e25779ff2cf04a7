#!/bin/bash
# Harm: nothing crosses
# Needs: a network that passes UDP, and drops TCP
# Story: The vessel loses its link, and comes back on such a network. Only the vessel can dial.
# shellcheck source-path=SCRIPTDIR
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/paths.bash"
voyage 200
carries skarv bergen 100k 60
drops bergen 'iifname wan0 meta l4proto tcp'
must lab stop skarv
must lab start skarv
carries skarv bergen 500k 90
carries bergen skarv 500k 60
holds
