#!/bin/bash
# Story: An office and a vessel each grow from one node to three while they are apart, and at each a new node comes to lead. The link returns.
# Harm: they trade nothing, for as long as neither's first node leads again. Each is told only that the node it knows is not the gateway.
# Cause: a site's addresses travel in the log, which needs a link, and `Refusal::NotGateway` (net/src/listen.rs) does not say where the gateway is.
# Remedy: have a follower name its leader's address to a node of the fleet.
# CONTROL=1: the vessel's first node goes on leading.
# shellcheck source-path=SCRIPTDIR
. "$(dirname "$0")/../lib.sh"
up < <(printf '[[site]]\nname = "%s"\nspares = 2\n' bergen skarv)
must lab settle
must lab cut skarv
for node in {bergen,skarv}-{2,3}; do must lab start "$node"; done
control && RESTARTED=(bergen) || RESTARTED=(bergen skarv)
for site in "${RESTARTED[@]}"; do
    must lab stop "$site-1"
    must save "$(mnt "$site-2")/from-$site" note
    must lab start "$site-1"
done
must lab heal
is_turned_away() { on "$1-2" status | grep -q "not its site's gateway"; }
has_come() { grep -q note "$(mnt skarv-1)/from-bergen"; }
has_outcome() { has_come || { is_turned_away bergen && is_turned_away skarv; }; }
must within 120 has_outcome
within 30 has_come || shows "each site is turned away by the only node that it knows of the other"
holds
