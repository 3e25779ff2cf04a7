#!/bin/bash
# Harm: a drawing is emptied, with no copy
# Needs: Samba on two nodes
# Story: A viewer has a drawing open, and lets others write but not delete. Through another node a client opens it for overwriting, with as much
#   access as is allowed. One server refuses that. So must two, and the drawing must stay as it was.
# Cause: the node refuses only after Samba has emptied the file, and the module reports its own close as the client's.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv:2
M=$(mnt skarv-2)
must save "$M/hull" "old drawing"
must lab share skarv
windows_client
must client_does "cad, viewer = Client('10.42.1.1'), Client('10.42.1.2'); viewed = viewer.open('hull', READ, share=3)
MAXIMUM_ALLOWED = 0x2000000
assert fails(SHARING_VIOLATION, lambda: cad.open('hull', MAXIMUM_ALLOWED, disposition=5)); viewer.close(viewed)"
[ "$(cat "$M/hull")" = "old drawing" ] || shows "the file has '$(cat "$M/hull")', in $(ls -m "$M")"
holds
