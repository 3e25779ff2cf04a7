#!/bin/bash
# Harm: a site never trades again
# Needs: a node that goes by name and gets another address
# Story: The office's machine is renumbered, and its name with it. Both nodes remember the old address. The office must listen
#   at the new one, and the vessel, which cannot be dialled, must find it there without a restart.
# shellcheck source-path=SCRIPTDIR
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../field/named.bash"
machines bergen:2 skarv
must at skarv-1 nft 'add table inet nat; add chain inet nat in { type filter hook input priority 0; }; add rule inet nat in iifname wan0 ct state new drop'
must found bergen-1
must enrol skarv-1
must crosses skarv-1 bergen-1 30

must halt bergen-1
says_why() { cli skarv-1 status | grep -E 'not connected.*; since 20.*bergen-1.example.com:7400: connection refused'; }
within 30 says_why || shows "status does not say why the office is not reached: $(cli skarv-1 status | tail -n 1)"
cli skarv-1 status --json | grep -q '"link_problem": ".*connection refused' || shows "the JSON does not say why"
within 30 grep 'not reached.*connection refused' "$T/skarv-1/log" || shows "the log does not say why"

must mv "$T/bergen-1/data" "$T/bergen-2/data"
sed -i 's/^bergen-1.example.com .*/bergen-1.example.com 10.42.1.2/' "$T/zone"
serve bergen-2 || shows "the office does not start at its new address: $(tail -n 2 "$T/bergen-2/log")"
crosses skarv-1 bergen-2 60 || shows "the vessel does not follow the name: $(cli skarv-1 status | tail -n 1)"
cli skarv-1 status --json | grep -q '"link_problem": null' || shows "status still reports a problem"
holds
