#!/bin/bash
# Harm: files stop crossing a link that still answers
# Needs: a path that silently begins to drop large packets
# Story: A link is in use when the vessel's router moves it into a tunnel of 1,280 bytes, which QUIC can still use.
#   Then the path narrows to 1,000 bytes, which only TCP can, and only if it keeps its segments small.
# shellcheck source-path=SCRIPTDIR
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/paths.bash"
voyage 100
carries skarv bergen 500k 30
for site in bergen skarv; do drops $site 'iifname wan0 meta length > 1280'; done
carries bergen skarv 2k 60
carries skarv bergen 2k 60
carries skarv bergen 500k 60
! grep 'uses TCP' "$(log skarv-1)" || shows "QUIC was given up on a path that carries it"
for site in bergen skarv; do drops $site 'iifname wan0 meta length > 1000'; done
carries bergen skarv 500k 120
carries skarv bergen 500k 60
holds
