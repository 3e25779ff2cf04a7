#!/bin/bash
# Harm: half a file replaces a whole one, with no copy
# Promise: P39, P52
# Needs: a client that works as root
# Story: Half-way through a save, one such client logs off and one leaves the share. Both stay connected. A third has its share closed by an administrator.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must lab share skarv
windows_client
for name in logoff left closed; do
    must save "$M/$name" "old drawing"
    must client_does "$name = Client('10.42.1.1'); $name.write($name.open('$name', WRITE, disposition=5), b'half')"
done
must client_does "logoff.call(2, struct.pack('<I', 4)); left.call(4, struct.pack('<I', 4))"
must smbcontrol -s "$HAWSER_LAB/nodes/skarv-1/samba/smb.conf" smbd close-share tree
for name in logoff left closed; do
    within 20 grep "old drawing" "$M/$name" || shows "$name has '$(cat "$M/$name")'"
    grep -qs half "$M/$name"?* || shows "the half of $name is in no copy: $(ls -m "$M")"
done
holds
