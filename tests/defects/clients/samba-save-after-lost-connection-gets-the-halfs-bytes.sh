#!/bin/bash
# Harm: a confirmed save mixes two versions
# Promise: P39, P52
# Needs: a client that loses its connection
# Story: A client loses its connection in three rewrites, so the old versions get their names back. It returns, and goes by the length that each open tells it.
#   It writes over all of the first file, lengthens the second to add to it, and changes the first byte of the third. The abandoned halves come back
#   beneath those writes. Before db9cda50 they did not. In the control the client reads each file first.
# Cause: crates/fs/src/samba/resumptions.rs, `goes_on_with`, takes a write at offset 0, and any new length, for the rest of the broken save.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must lab share skarv
names=(whole longer patched)
for name in "${names[@]}"; do must save "$M/$name" "old drawing"; done
windows_client
must client_does "def write(file, at, data): cad.call(9, struct.pack('<HHIQ16s16x', 49, 112, len(data), at, file) + data)
cad = Client('10.42.1.1')
write(cad.open('whole', WRITE, disposition=5), 0, b'H' * 40)
write(cad.open('longer', WRITE, disposition=5), 0, b'HALF')
cad.open('patched', WRITE, disposition=5)
cad.link.close()"
for name in "${names[@]}"; do must within 30 grep "old drawing" "$M/$name"; done

must client_does "cad = Client('10.42.1.1')
def again(name):
    file = cad.open(name, READ | WRITE)
    if '${CONTROL:-}': cad.read(file, 1)
    return file
file = again('whole'); write(file, 0, b'third version, all of it'); cad.close(file)
def lengthen(file): cad.set(file, 20, struct.pack('<Q', 16)); write(file, 12, b'more'); cad.close(file)
file = again('longer')"
# These are the calls of an upload that goes on from the size that the server gives. So they are refused, until the client has read.
control || client_does "assert fails(IO_ERROR, lambda: lengthen(file)); fails(IO_ERROR, lambda: cad.close(file))
file = again('longer'); assert cad.read(file, 99) == b'old drawing\n'" || shows "a write at the old version's end was not refused, or has changed the file"
must client_does "lengthen(file); file = again('patched')"
# These very calls come from a client that goes on with the save which had emptied the file. So they are refused, until it has read.
control || client_does "assert fails(IO_ERROR, lambda: write(file, 0, b'O')); assert cad.read(file, 99).startswith(b'old drawing')" ||
    shows "a write that may be the rest of a broken save was not refused, or has changed the file"
must client_does "write(file, 0, b'O'); cad.close(file)"
said=$(for name in "${names[@]}"; do tr -d '\0\n' <"$M/$name"; printf '|'; done)
[ "$said" = "third version, all of it|old drawingmore|Old drawing|" ] || shows "the files have $said"
holds
