#!/bin/bash
# Harm: a site trades at a tiny part of its link's rate
# Needs: a radio link that loses a quarter of its packets, however few it is given
# Story: The sender takes the loss for its own doing and all but stops, and then gives the link up as stalled.
# shellcheck source-path=SCRIPTDIR
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/paths.bash"
voyage 600
carries bergen skarv 100k 60
for site in bergen skarv; do drops $site 'iifname wan0 numgen random mod 4 0'; done
carries bergen skarv 8M 180
! grep -q 'uses TCP' "$(log skarv-1)" || shows "the link has turned to TCP"
holds
