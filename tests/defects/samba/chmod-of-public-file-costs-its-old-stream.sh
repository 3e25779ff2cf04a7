#!/bin/bash
# Harm: a saved stream goes, and only half of its successor stays
# Needs: a client that loses its connection
# Story: A client is writing over the notes of a drawing that all can read, when somebody lets the group write it. The client then goes.
#   Nobody new can read the old notes, so they must stay, beside the half.
# Cause: any wider right removed the streams that were being overwritten.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must lab share skarv
windows_client
must client_does "cad = Client('10.42.1.1')
def begin(name, text): file = cad.open(name, READ | WRITE, disposition=5); cad.write(file, text); return file
cad.close(begin('hull', b'drawing')); cad.close(begin('hull:notes', b'old'))"
must chmod 644 "$M/hull"
must client_does "begin('hull:notes', b'half')"
must chmod 664 "$M/hull"
must client_does "cad.link.close()"
streams() { python3 -c 'import os, sys
print(*sorted(it[15:].split(":")[0] + "=" + os.getxattr(sys.argv[1], it)[:-1].decode() for it in os.listxattr(sys.argv[1]) if "DosStream" in it))' "$M/hull"; }
has_both() { [ "$(streams)" = "notes (unfinished)=half notes=old" ]; }
within 30 has_both || shows "the streams are $(streams)"
holds
