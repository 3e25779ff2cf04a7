#!/bin/bash
# Harm: refused save
# Promise: P6, P39
# Needs: plain use, Samba on two nodes
# Story: One client has a folder open, as Explorer has for as long as it shows it. Another, through another node, cannot save a stream of that folder,
#   as a Mac does to tag it. In the control both use one node.
# Cause: `claim_for_stream` claims directories too, which `claim_for_removal` leaves out, and `clients_with_open` finds any descriptor.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv:3
must mkdir "$(mnt skarv-3)/hulls"
must lab share skarv
windows_client skarv
must client_does "explorer, tagger = Client('10.42.1.1'), Client('10.42.1.$(control && echo 1 || echo 2)'); shown = explorer.open('hulls', READ, 1)"
client_does "tag = tagger.open('hulls:tag', WRITE, disposition=5); tagger.write(tag, b'red'); tagger.close(tag)" ||
    shows "a folder's stream is refused while another node's client looks at the folder"
holds
