#!/bin/bash
# Harm: a delete succeeds, and its stream stays
# Promise: P2, P39
# Needs: plain use
# Story: A Windows program opens a stream. A program on the mount gives that a new value. The first reads the new value, deletes the stream and closes it.
#   No call fails, so the stream must be gone. In the control the value is set before the open.
# Cause: a `Sight` (crates/fs/src/samba/rewrites.rs) is the value at the open, and no read renews it. A delete with an outdated sight is skipped, and succeeds.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

control && is_control=True || is_control=False
sites skarv
M=$(mnt skarv-1)
must save "$M/hull" drawing
must lab share skarv
windows_client
must client_does "def note(text): os.setxattr('$M/hull', 'user.DosStream.note:\$DATA', text + b'\0')
note(b'two' if $is_control else b'one')
pc = Client('10.42.1.1'); file = pc.open('hull:note', READ | DELETE)
note(b'two'); assert pc.read(file, 9) == b'two'
pc.set(file, 13, b'\1'); pc.close(file)"
client_does "assert not any('note' in name for name in os.listxattr('$M/hull'))" || shows "the stream is still there, though the client had read its last value and deleted it"
holds
