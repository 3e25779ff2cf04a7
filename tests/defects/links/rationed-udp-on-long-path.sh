#!/bin/bash
# Harm: a site trades at a tiny part of its link's rate
# Needs: a satellite link that rations the UDP packets to the vessel
# Story: At a round trip of 600 ms the office's pace falls almost to the ration, so the link looks merely slow.
#   Only the office sees the losses, and only the vessel can dial.
# shellcheck source-path=SCRIPTDIR
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/paths.bash"
voyage 600
drops skarv 'udp dport 7400 @th,64,1 0 limit rate over 5/second burst 20 packets'
carries bergen skarv 2M 120
carries skarv bergen 2M 60
holds
