#!/bin/bash
# Harm: the old version is saved with zeros at its end, though the client's close fails
# Needs: a client that loses its connection
# Story: A client has written all of a drawing when it loses its connection. It opens that anew, sets the final length, locks, unlocks and closes.
#   The file must be all old or all new.
# Cause: not traced. The lock probably saves the new length, which then counts as a finished record.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must save "$M/hull" "old drawing"
must lab share skarv
windows_client
must client_does "gone = Client('10.42.1.1'); gone.write(gone.open('hull', WRITE, disposition=5), b'NEW-'); gone.link.close()"
must within 30 sh -c "grep NEW- '$M/hull'?*"
must client_does "cad = Client('10.42.1.1'); file = cad.open('hull', READ | WRITE)
def lock(flags): cad.call(10, struct.pack('<HHI16sQQI4x', 48, 1, 0, file, 0, 9, flags))
for step in lambda: cad.set(file, 20, struct.pack('<Q', 14)), lambda: lock(0x12), lambda: lock(4), lambda: cad.close(file):
    fails(IO_ERROR, step)"
case $(tr "\0" 0 <"$M/hull") in "old drawing" | NEW-0000000000) holds ;; esac
shows "the file has $(tr "\0" 0 <"$M/hull")"
