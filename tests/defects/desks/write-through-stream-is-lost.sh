#!/bin/bash
# Harm: a confirmed write-through to a stream is lost
# Promise: P49
# Needs: a node that dies
# Story: A client overwrites a stream that it has opened with FILE_WRITE_THROUGH, which is Windows' O_SYNC. The write returns, and the node is killed.
#   The stream must have that write, as a file's own bytes do. In the control the client flushes too.
# Cause: Samba turns that option into O_SYNC, which `streams_xattr` ignores, since setting an attribute was durable by itself.
#   Now fs/src/samba/rewrites.rs keeps the write in memory, and the module does not tell it of the option.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must save "$M/hull" drawing
must lab share skarv
windows_client
must client_does "cad = Client('10.42.1.1'); file = cad.open('hull:notes', WRITE, disposition=5); cad.write(file, b'old notes'); cad.close(file)"
must client_does "file = cad.open('hull:notes', WRITE, options=2, disposition=5); cad.write(file, b'new notes')"
! control || must client_does "cad.call(7, struct.pack('<H6x16s', 24, file))"
must lab kill skarv-1
must lab start skarv-1
must within 120 cat "$M/hull"
streams=$(python3 -c 'import os, sys
print({name: os.getxattr(sys.argv[1], name) for name in os.listxattr(sys.argv[1]) if "DosStream" in name})' "$M/hull") || untried "the streams cannot be read"
[[ $streams == *"notes:\$DATA': b'new notes"* ]] || shows "the confirmed write is gone: $streams"
holds
