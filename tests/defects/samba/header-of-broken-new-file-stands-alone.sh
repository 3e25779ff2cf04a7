#!/bin/bash
# Harm: a new file has only its header, and the client is told that it is saved
# Needs: a client that loses its connection
# Story: A client writes the body of a new file, and loses its connection. It opens that anew and writes the header. Unless that fails, the file must be whole.
# Cause: any write at the start covers all of the empty file that the open has made, so it counts as a new beginning.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must lab share skarv
windows_client
must client_does "gone = Client('10.42.1.1'); gone.write(gone.open('hull', WRITE, disposition=2), b'....NEW-'); gone.link.close()"
must within 30 sh -c "grep NEW- '$M/hull'?*"
must client_does "cad = Client('10.42.1.1'); file = cad.open('hull', READ | WRITE, disposition=3)
is_refused = fails(IO_ERROR, lambda: cad.write(file, b'HEAD')); is_refused |= fails(IO_ERROR, lambda: cad.close(file))"
if client_does "assert is_refused" >/dev/null; then
    [ ! -s "$M/hull" ] || shows "the refused header has the name"
else
    [ "$(cat "$M/hull")" = HEADNEW- ] || shows "the file has $(cat "$M/hull")"
fi
holds
