#!/bin/bash
# Harm: a file mixes two versions
# Needs: a client that loses its connection, and an old version that ends where one of its writes begins
# Story: A client has had no answer to its last write, so it opens the drawing anew and goes on from that one. The file must be all old or all new.
# Cause: a write at the old version's end counts as an append, also where the half goes on beyond that.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must save "$M/hull" old
must lab share skarv
windows_client
must client_does "gone = Client('10.42.1.1'); file = gone.open('hull', WRITE, disposition=5)
gone.write(file, b'NEW-'); write_at(gone, file, 4, b'VERS'); gone.link.close()"
must within 30 sh -c "grep NEW- '$M/hull'?*"
must client_does "cad = Client('10.42.1.1'); file = cad.open('hull', READ | WRITE)"
must client_does "fails(IO_ERROR, lambda: write_at(cad, file, 4, b'VERSION')); fails(IO_ERROR, lambda: cad.close(file))"
case $(tr "\0" 0 <"$M/hull") in old | NEW-VERSION) holds ;; esac
shows "the file has $(tr "\0" 0 <"$M/hull")"
