#!/bin/bash
# Harm: hang
# Needs: one fault
# Story: An office's leader loses its way to other sites, and the only other is a vessel behind a NAT, which no node of the office can dial. The
#   vessel gets through to the other two nodes, which turn it away since they do not lead. Nothing is traded until the leader is restarted.
# Cause: As in leader-without-uplink-keeps-lead.sh. Here it does not help for the followers to try the vessel's address.
# Remedy: A site that keeps being turned away says who it is, and the leader asks its neighbours who has called.
. "$(dirname "$0")/../lib.sh"

sites bergen:3 skarv
must lab settle
leader=$(lab leader bergen) || untried "no leader"
[ "$leader" = bergen-2 ] && other=bergen-3 || other=bergen-2
vessel=$(on skarv-1 node list | grep -oE '[0-9.]+:[0-9]+' | head -n 1)
for node in bergen-{1,2,3}; do must lab exec $node ip rule add to "${vessel%:*}" ipproto tcp dport "${vessel#*:}" prohibit; done

control || must lab cut "$leader" skarv
must save "$(mnt $other)/from-office" hull
must save "$(mnt skarv-1)/from-vessel" soundings
crossed() { [ -s "$(mnt skarv-1)/from-office" ] && [ -s "$(mnt $other)/from-vessel" ]; }
within 120 crossed || shows "after 120 s the sites have not traded their saves, though the vessel reaches two of the office's three nodes"
holds
