#!/bin/bash
# Harm: half a file replaces a whole one at every site, with no copy
# Promise: P52, P39; docs/semantics.md: if the node is stopped in a rewrite, "the last whole version keeps the name everywhere"
# Needs: a clean stop or restart of a node that is set up by `hawser samba-failover`. A client whose connection closes does the same.
# Story: A Windows program has written half of a drawing over the old one, and has neither flushed nor closed. The node's service is stopped.
#   By the unit that `samba-failover` writes (PartOf and After), systemd first sends SIGTERM to Samba's processes, and then to the node, as this script does.
#   The half has the name at both sites, is `committed`, and there is no copy. In the control the node is stopped first.
# Cause: an smbd that ends closes its client's files, and crates/fs/src/open/closing.rs takes that for the client's own close, which finishes the rewrite.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$S/hull.dwg" "old drawing"
settle
must lab share skarv
windows_client
must client_does "cad = Client('10.42.2.1'); file = cad.open('hull.dwg', WRITE, disposition=5); cad.write(file, b'half')"
server=$(smbstatus -s "$HAWSER_LAB/nodes/skarv-1/samba/smb.conf" -L 2>/dev/null | awk '/hull.dwg/ { print $1 }')
[ "$server" ] || untried "Samba does not list the drawing as open"
control && must lab stop skarv-1
must kill "$server"
must within 20 have_ended "$server"
control || must lab stop skarv-1
must lab start skarv-1
settle

grep -q "old drawing" "$B/hull.dwg" || shows "the other site's drawing has '$(cat "$B/hull.dwg")'. Files: $(ls -m "$B"). $(on bergen-1 status "$B/hull.dwg")"
holds
