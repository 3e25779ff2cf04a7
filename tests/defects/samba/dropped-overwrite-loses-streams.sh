#!/bin/bash
# Harm: a drawing's streams are lost, though its save was undone
# Needs: a client that loses its connection
# Story: A client overwrites a drawing that has a stream, and goes half-way. The old version gets its name back, and must have its stream.
# Cause: Samba removes the streams at the open, and only the bytes are put back.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must save "$M/hull" "old drawing"
must lab share skarv
windows_client
must client_does "gone = Client('10.42.1.1'); file = gone.open('hull:notes', WRITE, disposition=5); gone.write(file, b'notes'); gone.close(file)
gone.write(gone.open('hull', WRITE, disposition=5), b'NEW-'); gone.link.close()"
must within 30 sh -c "grep NEW- '$M/hull'?*"
must grep "old drawing" "$M/hull"
client_does "cad = Client('10.42.1.1'); assert cad.read(cad.open('hull:notes', READ), 99) == b'notes'" || shows "the stream has gone"
holds
