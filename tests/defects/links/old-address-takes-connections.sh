#!/bin/bash
# Harm: a site never trades again, or its administrator is told to set it up anew
# Needs: a node that has moved, and a proxy at its old address; then a damaged cache of names
# Story: The address that last worked takes connections and says nothing, as a satellite modem's proxy does for any host.
#   The vessel must say so, and find the office at its new address. Then its file of names is damaged, which needs no repair.
# shellcheck source-path=SCRIPTDIR
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../field/named.bash"
machines bergen:2 skarv
must at skarv-1 nft 'add table inet nat; add chain inet nat in { type filter hook input priority 0; }; add rule inet nat in iifname wan0 ct state new drop'
must found bergen-1
must enrol skarv-1
must crosses skarv-1 bergen-1 60

must halt bergen-1
beside nsenter -t "${HOLDER[bergen-1]}" -n python3 -c 'import socket
port, taken = socket.create_server(("10.42.1.1", 7400)), []
while True: taken.append(port.accept())'
says_why() { cli skarv-1 status | grep 'takes a connection, and then says nothing'; }
within 60 says_why || shows "status does not say why the office is not reached: $(cli skarv-1 status | tail -n 1)"
must mv "$T/bergen-1/data" "$T/bergen-2/data"
sed -i 's/^bergen-1.example.com .*/bergen-1.example.com 10.42.1.2/' "$T/zone"
must serve bergen-2
crosses skarv-1 bergen-2 90 || shows "the vessel stays with the old address: $(cli skarv-1 status | tail -n 1)"

must halt skarv-1
echo junk >"$T/skarv-1/data/names"
serve skarv-1 || shows "the vessel does not start with damaged names: $(tail -n 2 "$T/skarv-1/log")"
crosses skarv-1 bergen-2 90 || shows "the vessel does not look the name up again"
! grep 'from a backup' "$T/skarv-1/log" || shows "the log asks for a repair that is not needed"
holds
