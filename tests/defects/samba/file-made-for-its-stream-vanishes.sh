#!/bin/bash
# Harm: a confirmed save is lost
# Promise: P1, P39
# Needs: ordinary use
# Story: A client writes a stream of a file that is not there yet, and closes it. It writes another, and leaves the share. Each file must stay, with its stream.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
must lab share skarv
windows_client
must client_does "cad = Client('10.42.1.1'); file = cad.open('hull:notes', WRITE, disposition=2); cad.write(file, b'welded'); cad.close(file)
cad.write(cad.open('deck:notes', WRITE, disposition=2), b'welded'); cad.call(4, struct.pack('<I', 4)); cad.connect('10.42.1.1')"
settle
for name in hull deck; do
    client_does "assert cad.read(cad.open('$name:notes', READ), 99) == b'welded'" || shows "the stream of $name is gone: $(ls -m "$(mnt skarv-1)")"
done
holds
