#!/bin/bash
# Harm: status calls a file committed while it shows a stream that is on no disk
# Promise: P14, P148
# Needs: nothing
# Story: A client overwrites a drawing's stream, and keeps it open. The vessel shows the new text, and is cut off from the primary.
#   Status must not call the drawing committed. In the control the client closes the stream.
# Cause: a stream's staged writes are in a table of their own (fs/src/samba/rewrites.rs), which status does not ask.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
S=$(mnt skarv-1)
must save "$S/hull" drawing
must lab share skarv
windows_client
must client_does "cad = Client('10.42.2.1'); file = cad.open('hull:notes', WRITE, disposition=5); cad.write(file, b'old notes'); cad.close(file)"
settle
is_committed() { on skarv-1 status "$S/hull" | grep -q '^hull: committed'; }
must within 120 is_committed
must lab cut skarv

must client_does "file = cad.open('hull:notes', WRITE, disposition=5); cad.write(file, b'new notes')"
! control || must client_does "cad.close(file)"
must client_does "assert cad.read(cad.open('hull:notes', READ), 99) == b'new notes'"
! is_committed || shows "the vessel shows notes that the primary has never had, and calls the file committed"
holds
