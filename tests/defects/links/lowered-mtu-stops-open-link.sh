#!/bin/bash
# Harm: a small save never arrives, while the link still answers
# Needs: an interface whose MTU is lowered under an open link
# Story: The office's VPN comes back with an MTU of 1,280. Its kernel now refuses whole batches of packets, the small with the
#   large, so the losses do not look like a matter of size. Only the office sees them, and only the vessel can dial.
# shellcheck source-path=SCRIPTDIR
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/paths.bash"
voyage 100
carries bergen skarv 500k 30
must lab exec bergen ip link set wan0 mtu 1280
carries bergen skarv 2k 60
carries bergen skarv 500k 60
! grep 'uses TCP' "$(log skarv-1)" || shows "QUIC was given up on a path that carries it"
holds
