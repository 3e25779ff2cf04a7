#!/bin/bash
# Harm: a stream that was flushed and closed is lost
# Promise: P1, P49
# Needs: a node that dies
# Story: Two programs on one workstation have a stream open for writing. The first empties it, writes it, flushes and closes.
#   The node is killed, and the stream must have that save. In the control the second program has not opened it.
# Cause: `stage_stream` in fs/src/samba/rewrites.rs credits a write to the connection's newest handle on that stream.
#   So the writer's own flush and close find nothing to finish, and succeed.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must save "$M/hull" drawing
must lab share skarv
windows_client
must client_does "cad = Client('10.42.1.1'); file = cad.open('hull:notes', WRITE, disposition=5); cad.write(file, b'old notes'); cad.close(file)"
must client_does "file = cad.open('hull:notes', READ | WRITE)"
control || must client_does "idle = cad.open('hull:notes', READ | WRITE)"
must client_does "cad.set(file, 20, struct.pack('<Q', 0)); cad.write(file, b'new notes')
cad.call(7, struct.pack('<H6x16s', 24, file)); cad.close(file)"
must lab kill skarv-1
must lab start skarv-1
must within 120 cat "$M/hull"
streams=$(python3 -c 'import os, sys
print({name: os.getxattr(sys.argv[1], name) for name in os.listxattr(sys.argv[1]) if "DosStream" in name})' "$M/hull") || untried "the streams cannot be read"
[[ $streams == *"notes:\$DATA': b'new notes"* ]] || shows "the saved stream is gone: $streams"
holds
