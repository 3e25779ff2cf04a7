#!/bin/bash
# Harm: smbd crashes, and leaves its records of the client behind
# Needs: Samba on two nodes, and a client that loses its connection
# Story: A client's open waits for another node's client, and its connection ends. Its smbd must end in good order.
# Cause: the module asks for the user of a connection that Samba is freeing.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv:3
must save "$(mnt skarv-1)/hull" "old drawing"
for node in skarv-1 skarv-2; do must lab share $node; done
windows_client
must client_does "cad, holder = Client('10.42.1.1'), Client('10.42.1.2'); holder.open('hull', WRITE, share=0)"
# The open is answered with 'pending' first, and with a refusal a second later.
must client_does "request = struct.pack('<4sHHIHHIIQIIQ16x', b'\xfeSMB', 64, 1, 0, 5, 8, 0, 0, cad.count, 0, cad.tree, cad.login)
request += struct.pack('<HBBI16xIIIIIHH8x', 57, 0, 0, 2, WRITE, 0, 0, 1, 0, 120, 8) + wide('hull')
cad.link.sendall(struct.pack('>I', len(request)) + request); cad.link.recv(4); cad.link.shutdown(socket.SHUT_WR)
while cad.link.recv(999): pass"
! grep -h PANIC "$HAWSER_LAB"/logs/*.samba.log || shows "smbd has crashed"
holds
