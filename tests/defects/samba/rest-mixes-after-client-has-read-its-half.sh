#!/bin/bash
# Harm: a file mixes two versions
# Needs: a client that reconnects before Samba has noticed that it had gone
# Story: The client opens its drawing anew, and reads how far its save has come. Then its old connection ends, and it writes the rest.
#   The file must be all old or all new.
# Cause: the read counts as one of the old version, though it got the half.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must save "$M/hull" "old drawing"
must lab share skarv
windows_client
must client_does "gone, cad = Client('10.42.1.1'), Client('10.42.1.1'); gone.write(gone.open('hull', READ | WRITE, disposition=5), b'NEW-')
file = cad.open('hull', READ | WRITE); assert cad.read(file, 99) == b'NEW-'; gone.link.close()"
must within 30 sh -c "grep NEW- '$M/hull'?*"
must client_does "fails(IO_ERROR, lambda: write_at(cad, file, 4, b'VERSION')); fails(IO_ERROR, lambda: cad.close(file))"
case $(tr "\0" 0 <"$M/hull") in "old drawing" | NEW-VERSION) holds ;; esac
shows "the file has $(tr "\0" 0 <"$M/hull")"
