#!/bin/bash
# Harm: a workstation can open nothing until it reconnects
# Needs: a node that is restarted without Samba
# Story: A client is half-way through a save when its node is killed and started again. On the same connection its old handle must fail,
#   new opens must work, and the rest of that save must not be written into the old version.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must save "$M/hull" "old drawing"
must lab share skarv
windows_client
must client_does "cad = Client('10.42.1.1'); old = cad.open('hull', WRITE, disposition=5); cad.write(old, b'NEW-')"
must lab kill skarv-1
must lab start skarv-1
within 30 client_does "file = cad.open('keel', WRITE, disposition=5); cad.write(file, b'keel'); cad.close(file)" || shows "the connection is of no more use"
must grep keel "$M/keel"
client_does "write_at(cad, old, 4, b'VERSION')" >/dev/null && shows "a write through a handle on the dead mount has succeeded"
client_does "cad.close(old)" >/dev/null
client_does "file = cad.open('hull', WRITE); assert fails(IO_ERROR, lambda: write_at(cad, file, 4, b'VERSION')); cad.close(file)" ||
    shows "the rest of the save was not refused"
[ "$(cat "$M/hull")" = "old drawing" ] || shows "the file has '$(cat "$M/hull")'"
must client_does "file = cad.open('hull', WRITE, disposition=5); cad.write(file, b'NEW-VERSION'); cad.close(file)"
must grep -x NEW-VERSION "$M/hull"
holds
