#!/bin/bash
# Harm: saves hang although the site has a majority, until the link is back
# Needs: a site of three nodes that go by name, a name server ashore, and the loss of one node at sea
# Story: The vessel's three nodes were joined by name, as operations.md advises. At sea, with no link, the leader's machine dies.
#   The other two are well, and are on one switch, but a save there waits, because they cannot look up each other's names.
# Cause: crates/net/src/socket.rs, `connect`: each new connection inside a site looks the name up again.
# Remedy: keep the address at which each neighbour last answered, also across a restart, and use it when the look-up fails or is slow.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/named.bash"
machines bergen skarv:3
must found bergen-1
for n in 1 2 3; do must enrol skarv-$n; done
voters() { [ "$(cli skarv-1 status | grep -cE 'skarv-.*(leader|follower)')" = 3 ]; }
must within 60 voters
must save "$(tree skarv-1)/stability.txt" "saved aboard"
leader=$(cli skarv-1 status | grep -E 'skarv-.*leader' | grep -oE 'skarv-[0-9]')
[ "$leader" = skarv-2 ] && other=skarv-3 || other=skarv-2

! control || for n in 1 2 3; do awk '{ print $2, $1 }' "$T/zone" >>"$T/skarv-$n/hosts"; done
must lab cut skarv
must halt "$leader" -KILL
beside save "$(tree "$other")/new.txt" "at sea" 2>/dev/null
{ within 60 test ! -e /proc/$!/fd/0 && wait $!; } || shows "two of three nodes are well, and a save has waited for 60 s"
holds
