#!/bin/bash
# Harm: a program cannot write its log for a week
# Needs: a node that dies
# Story: A program begins its log afresh, writes a line and flushes it. Its node dies. It opens the log anew, and must be able to add the next line.
# Cause: a flush finishes the save, but does not end its note.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must save "$M/hull" "old drawing"
must lab share skarv
windows_client
must client_does "cad = Client('10.42.1.1'); file = cad.open('hull', WRITE, disposition=5); cad.write(file, b'one/')
cad.call(7, struct.pack('<H6x16s', 24, file))"
must lab kill skarv-1
must lab start skarv-1
must within 30 client_does "cad = Client('10.42.1.1')"
must grep -x one/ "$M/hull"
client_does "file = cad.open('hull', WRITE); write_at(cad, file, 4, b'two/'); cad.close(file)" || shows "the next line is refused"
must grep -x one/two/ "$M/hull"
holds
