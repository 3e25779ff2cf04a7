#!/bin/bash
# Harm: lost data
# Promise: P6 (a refused save leaves the last saved content), P39
# Needs: plain use, Samba on two nodes
# Story: A Windows program has a drawing open for writing, and opens its notes, a stream, to replace them. A colleague then opens the drawing
#   for reading through another node, which is always allowed. The write to the open stream is refused, and the old notes are gone too.
#   In the control the colleague uses the same node.
# Cause: `claim_for_stream` claims the file anew for each change, even for a client that has it open for writing. So the emptying passes and the write does not.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv:3
M=$(mnt skarv-3)
must save "$M/hull.dwg" old
must lab share skarv
windows_client skarv
must client_does "writer, reader = Client('10.42.1.1'), Client('10.42.1.$(control && echo 1 || echo 2)')
drawing = writer.open('hull.dwg', READ | WRITE, share=1)
notes = writer.open('hull.dwg:notes', WRITE, disposition=5); writer.write(notes, b'old notes'); writer.close(notes)
notes = writer.open('hull.dwg:notes', WRITE, disposition=5)
viewed = reader.open('hull.dwg', READ)"
client_does "writer.write(notes, b'new notes')"
must client_does "writer.close(notes); writer.close(drawing); reader.close(viewed)"
found=$(python3 -c "import os; print(os.getxattr('$M/hull.dwg', 'user.DosStream.notes:\$DATA'))")
[[ $found == *notes* ]] || shows "the stream has neither the old notes nor the new: $found"
holds
