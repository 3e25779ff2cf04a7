#!/bin/bash
# Harm: the old version is saved with zeros at its end, and the client is told that its save is safe
# Needs: a client that loses its connection
# Story: A client has written all of a drawing when it loses its connection. It opens that anew, sets the final length, flushes and closes.
#   The file must be all old or all new. So it must if the client gives up a lock instead of flushing.
# Cause: only a close asks whether a new length was the last step of a broken save.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must save "$M/hull" "old drawing"
must lab share skarv
windows_client
must client_does "gone = Client('10.42.1.1'); gone.write(gone.open('hull', WRITE, disposition=5), b'NEW-'); gone.link.close()"
must within 30 sh -c "grep NEW- '$M/hull'?*"
must client_does "cad = Client('10.42.1.1')
def flush(): cad.call(7, struct.pack('<H6x16s', 24, file))
def unlock():
    for flags in 0x12, 4: cad.call(10, struct.pack('<HHI16sQQI4x', 48, 1, 0, file, 0, 9, flags))"
for call in flush unlock; do
    must client_does "file = cad.open('hull', READ | WRITE)
for step in lambda: cad.set(file, 20, struct.pack('<Q', 14)), $call, lambda: cad.close(file): fails(IO_ERROR, step)"
    said=$(tr '\0\n' 0/ <"$M/hull")
    [[ $said == "old drawing/" || $said == NEW-0000000000 ]] || shows "after the $call, the file has $said"
done
holds
