#!/bin/bash
# Harm: a file mixes two versions
# Needs: a client that loses its connection
# Story: A client begins a new file, renames it over a drawing through its handle, and loses its connection. It opens the drawing and writes the rest.
#   The file must be all old or all new.
# Cause: the note of the save stays under the first name.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must save "$M/hull" "old drawing"
must lab share skarv
windows_client
must client_does "gone = Client('10.42.1.1'); file = gone.open('draft', WRITE | DELETE, disposition=2); gone.write(file, b'NEW-')
gone.set(file, 10, struct.pack('<B15xI', 1, 8) + wide('hull') + bytes(4)); gone.link.close()"
must within 30 sh -c "grep NEW- '$M/hull'?*"
must client_does "cad = Client('10.42.1.1'); file = cad.open('hull', READ | WRITE)"
must client_does "fails(IO_ERROR, lambda: write_at(cad, file, 4, b'VERSION')); fails(IO_ERROR, lambda: cad.close(file))"
case $(tr "\0" 0 <"$M/hull") in "old drawing" | NEW-VERSION) holds ;; esac
shows "the file has $(tr "\0" 0 <"$M/hull")"
