#!/bin/bash
# Harm: nothing crosses, or the link stays on TCP for good
# Needs: a firewall that passes QUIC's handshake and little else
# Story: Each link over UDP opens, and falls silent after some twenty packets. The vessel must turn to TCP and say so.
#   When the firewall is mended, it must go back to QUIC by itself.
# shellcheck source-path=SCRIPTDIR
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/paths.bash"
voyage 100
must lab stop skarv
drops bergen 'udp dport 7400 @th,64,1 0 limit rate over 6/minute burst 20 packets'
must lab start skarv
carries skarv bergen 1M 90
carries bergen skarv 1M 60
grep -q 'uses TCP' "$(log skarv-1)" || shows "the log does not say that the link uses TCP"
must lab exec bergen nft 'flush chain inet f in'
within 120 grep 'tries UDP again' "$(log skarv-1)" || shows "QUIC is not tried again"
drops bergen 'tcp dport 7400'
carries skarv bergen 1M 60
holds
