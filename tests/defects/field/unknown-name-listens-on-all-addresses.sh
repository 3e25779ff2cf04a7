#!/bin/bash
# Harm: security: the node's port is open on networks that its administrator did not choose.
# Promise: docs/network.md, Names (K67)
# Needs: a line "127.0.1.1 NAME" in /etc/hosts, or a start with no name server and no remembered address
# Story: The office's own name means loopback there. The vessel's name is unknown when it restarts, and known again later. Each must
#   listen on its own address or on none, and both must work. In the control the names are in order.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
# shellcheck source=/dev/null
. "$(dirname "$0")/named.bash"
addresses() { at "$1" ss -Hltun 'sport = 7400' | awk '{ print $5 }' | sort -u | xargs; }
listens() { [ "$(addresses "$1")" = "$2" ]; }

machines bergen skarv
control || echo "127.0.1.1 bergen-1.example.com bergen-1" >>"$T/bergen-1/hosts"
must found bergen-1
within 60 listens bergen-1 10.42.1.1:7400 || shows "the office listens on $(addresses bergen-1)"
must enrol skarv-1
must halt skarv-1
must rm "$T/skarv-1/data/names"
control || must sed -i /skarv/d "$T/zone"
must serve skarv-1 60
control || listens skarv-1 "" || shows "the vessel listens on $(addresses skarv-1)"
crosses skarv-1 bergen-1 60 || shows "nothing leaves the vessel"
echo "skarv-1.example.com 10.42.2.1" >>"$T/zone"
within 60 listens skarv-1 10.42.2.1:7400 || shows "the vessel does not take its address once that is known"
holds
