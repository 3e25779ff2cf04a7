#!/bin/bash
# Harm: writes to a stream fail for a week, with room on the disk and nothing broken off
# Promise: P6
# Needs: nothing
# Story: A client overwrites a drawing's stream. Before it closes that, a colleague on the mount renames the drawing, and later gives it its name back.
#   The client then adds to the stream, which must succeed. In the control the client closes before the first rename.
# Cause: the note of a stream's rewrite is made under the file's old name, and looked for under the new one when the rewrite is finished
#   (`forget_stream_notes` in fs/src/samba/resumptions.rs). So it stays, and passes for a broken save.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must save "$M/hull" drawing
must lab share skarv
windows_client
must client_does "cad = Client('10.42.1.1'); file = cad.open('hull:notes', WRITE, disposition=5); cad.write(file, b'old notes'); cad.close(file)"
must client_does "file = cad.open('hull:notes', WRITE, disposition=5); cad.write(file, b'new')"
! control || must client_does "cad.close(file)"
must mv "$M/hull" "$M/keel"
control || must client_does "cad.close(file)"
must mv "$M/keel" "$M/hull"

must client_does "file = cad.open('hull:notes', READ | WRITE); assert cad.read(file, 99) == b'new'
is_refused = fails(IO_ERROR, lambda: write_at(cad, file, 3, b' notes'))"
client_does "assert not is_refused" >/dev/null || shows "the write is refused"
holds
