#!/bin/bash
# Harm: nothing crosses
# Needs: a satellite link whose queues hold ten seconds
# Story: The round trip of an open link grows from 600 ms to 10 s. That link may be lost, but the next must stay open.
# shellcheck source-path=SCRIPTDIR
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/paths.bash"
voyage 600
must lab settle
must lab reshape skarv --rate-mbit 2 --round-trip-ms 10000
carries skarv bergen 2k 180
losses=$(grep -c 'link down' "$(log skarv-1)")
carries bergen skarv 100k 180
[ "$(grep -c 'link down' "$(log skarv-1)")" = "$losses" ] || shows "the link does not stay open"
holds
