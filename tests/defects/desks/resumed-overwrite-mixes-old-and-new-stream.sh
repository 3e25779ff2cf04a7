#!/bin/bash
# Harm: a new version has its predecessor's stream, and then a mixture of the two
# Promise: P10, P208
# Needs: a client that loses its connection
# Story: A client overwrites a drawing, which removes its stream. It loses its connection, comes back, and writes the rest and a new, shorter stream.
#   No call fails, and the stream must have just what it wrote. In the control it keeps its connection.
# Cause: the staged removal goes with the dropped handle and leaves no note (`leave_streams` in fs/src/samba/rewrites.rs),
#   and a resumption writes only the bytes again.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must save "$M/hull" drawing
must lab share skarv
windows_client
must client_does "cad = Client('10.42.1.1'); file = cad.open('hull:notes', WRITE, disposition=5); cad.write(file, b'old notes'); cad.close(file)"
must client_does "file = cad.open('hull', WRITE, disposition=5); cad.write(file, b'NEW-')"
if ! control; then
    must client_does "cad.link.close()"
    is_closed() { local opens; opens=$(smbstatus -s "$HAWSER_LAB/nodes/skarv-1/samba/smb.conf" -L) && [[ $opens != *hull* ]]; }
    must within 120 is_closed
    must client_does "cad = Client('10.42.1.1'); file = cad.open('hull', WRITE)"
fi
must client_does "write_at(cad, file, 4, b'REST'); cad.close(file)"
must grep -x NEW-REST "$M/hull"
must client_does "file = cad.open('hull:notes', READ | WRITE, disposition=3); is_refused = fails(IO_ERROR, lambda: cad.write(file, b'NEW')); cad.close(file)
notes = cad.read(cad.open('hull:notes', READ), 99) if not is_refused else None"
said=$(client_does "assert notes in (b'NEW', None), notes") || shows "the new version's stream is a mixture ($said)"
holds
