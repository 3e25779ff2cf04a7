#!/bin/bash
# Harm: a file of records falls back, and saved updates survive only in a conflict copy
# Promise: P13, P9, P20, P39; windows: "as if the node had stopped"
# Needs: an idle client that loses its connection
# Story: a Windows program keeps stock.dat open. For each of two records it locks, writes and unlocks, which saves them: they would outlive a crash of the node.
#   Another machine reads them. Later the first loses its connection, and both records leave the file. In the control it closes the file first.
# Cause: writes that the client itself had unlocked counted as half a rewrite.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must lab share skarv
must save "$M/stock.dat" "a=0 b=0 c=0"
windows_client
is_closed() { ! smbstatus -s "$HAWSER_LAB/nodes/skarv-1/samba/smb.conf" -L | grep stock.dat; }
must client_does "clerk = Client('10.42.1.1'); file = clerk.open('stock.dat', READ | WRITE)
for at, record in (0, b'a=1'), (4, b'b=1'):
    clerk.call(10, struct.pack('<HHI16sQQII', 48, 1, 0, file, at, 3, 0x12, 0))
    clerk.call(9, struct.pack('<HHIQ16s16x', 49, 112, 3, at, file) + record)
    clerk.call(10, struct.pack('<HHI16sQQII', 48, 1, 0, file, at, 3, 4, 0))
other = Client('10.42.1.1'); seen = other.open('stock.dat', READ); assert other.read(seen, 7) == b'a=1 b=1'; other.close(seen)"
! control || must client_does "clerk.close(file)"
must client_does "clerk.link.close()"
must within 20 is_closed
! within 3 grep -qv "a=1 b=1" "$M/stock.dat" || shows "stock.dat has '$(cat "$M/stock.dat")', in $(ls -m "$M")"
holds
