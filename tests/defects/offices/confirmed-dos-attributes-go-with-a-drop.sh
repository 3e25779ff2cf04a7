#!/bin/bash
# Harm: confirmed attributes and a creation time are lost, though the bytes that they belong to are saved
# Promise: P2, P39
# Needs: a client that loses its connection
# Story: A client overwrites a file through a write-through handle, hides it and sets its creation time, and writes the bytes. It loses its connection.
#   The new bytes keep the name, so they must have those attributes. In the control it closes the file first.
# Cause: `stage_flags` (crates/fs/src/samba/flags.rs) keeps them for a flush or close, and a write-through write finishes the bytes without either.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

control && is_control=True || is_control=False
sites skarv
M=$(mnt skarv-1)
must save "$M/hull" old
must lab share skarv
windows_client
must client_does "WRITE_THROUGH, HIDDEN, CREATED = 2, 2, 13 * 10**16
pc = Client('10.42.1.1'); file = pc.open('hull', WRITE, WRITE_THROUGH, disposition=5)
pc.set(file, 4, struct.pack('<Q24xI4x', CREATED, HIDDEN)); pc.write(file, b'new')
if $is_control: pc.close(file)
pc.link.close()"
is_closed() { local opens; opens=$(smbstatus -s "$HAWSER_LAB/nodes/skarv-1/samba/smb.conf" -L) && [[ $opens != *hull* ]]; }
must within 120 is_closed
settle
[ "$(cat "$M/hull")" = new ] || holds "the overwrite was set aside as a whole"
must client_does "pc = Client('10.42.1.1')
created, flags = struct.unpack('<Q24xI', pc.call(16, struct.pack('<HBBI16x16sx', 41, 1, 4, 40, pc.open('hull', 0x80)))[72:108])"
client_does "assert created == CREATED and flags & HIDDEN, (created, flags)" || shows "the file has the new bytes, without the attributes that were set before them"
holds
