#!/bin/bash
# Harm: a file has zeros in place of what a client has written, or a header for records that it lacks
# Needs: a node that dies
# Story: A client adds to two files, and its node dies. It writes the rest of one, and the header of the other. Each must be refused, or be whole.
# Cause: an append has no note, and a save that only lengthened is taken to have no bearing on what lies before the end.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must save "$M/hull" "old drawing"
must lab share skarv
windows_client
must save "$M/table" 1old
must client_does "cad = Client('10.42.1.1')
write_at(cad, cad.open('hull', WRITE), 12, b'NEW-'); write_at(cad, cad.open('table', READ | WRITE), 5, b'new')"
must lab kill skarv-1
must lab start skarv-1
must within 30 client_does "cad = Client('10.42.1.1')"
must client_does "for name, access, at, data in ('hull', WRITE, 16, b'REST'), ('table', READ | WRITE, 0, b'2'):
    file = cad.open(name, access); fails(IO_ERROR, lambda: write_at(cad, file, at, data)); cad.close(file)"
said=$(cat "$M/hull" "$M/table" | tr '\0\n' 0/)
[[ $said =~ ^"old drawing/"(NEW-|NEW-REST)?(1old/|[12]old/new)$ ]] || shows "the files have $said"
holds
