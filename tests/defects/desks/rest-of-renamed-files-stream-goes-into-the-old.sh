#!/bin/bash
# Harm: a stream is a mixture of two versions, and no call fails
# Promise: P10, P208
# Needs: a client that loses its connection, and a rename
# Story: A client loses its connection half-way through overwriting a stream. The drawing is renamed, and the client writes the rest under the new name.
#   The stream must have all its writes, or the write must fail. In the control the drawing keeps its name.
# Cause: the note of a broken stream is kept under the file's name (`prefix_for` in fs/src/samba/resumptions.rs), and does not follow a rename.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must save "$M/hull" drawing
must lab share skarv
windows_client
must client_does "cad = Client('10.42.1.1'); file = cad.open('hull:notes', WRITE, disposition=5); cad.write(file, b'old notes'); cad.close(file)"
must client_does "cad.write(cad.open('hull:notes', WRITE, disposition=5), b'NEW-'); cad.link.close()"
is_closed() { local opens; opens=$(smbstatus -s "$HAWSER_LAB/nodes/skarv-1/samba/smb.conf" -L) && [[ $opens != *hull* ]]; }
must within 120 is_closed
name=hull
control || { name=keel; must mv "$M/hull" "$M/keel"; }

must client_does "cad = Client('10.42.1.1'); file = cad.open('$name:notes', WRITE)
is_refused = fails(IO_ERROR, lambda: write_at(cad, file, 4, b'REST')); cad.close(file)
notes = cad.read(cad.open('$name:notes', READ), 99)"
said=$(client_does "assert is_refused or notes == b'NEW-REST', notes") || shows "the stream is a mixture ($said)"
holds
