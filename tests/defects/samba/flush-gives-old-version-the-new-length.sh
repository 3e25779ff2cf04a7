#!/bin/bash
# Harm: the old version is saved with zeros at its end, and the client is told that its save is safe
# Needs: a client that loses its connection
# Story: A client has written all of a drawing when it loses its connection. It opens that anew, sets the final length, flushes and closes.
#   The file must be all old or all new.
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
must client_does "cad = Client('10.42.1.1'); file = cad.open('hull', READ | WRITE)
for step in lambda: cad.set(file, 20, struct.pack('<Q', 14)), lambda: cad.call(7, struct.pack('<H6x16s', 24, file)), lambda: cad.close(file):
    fails(IO_ERROR, step)"
case $(tr "\0" 0 <"$M/hull") in "old drawing" | NEW-0000000000) holds ;; esac
shows "the file has $(tr "\0" 0 <"$M/hull")"
