#!/bin/bash
# Harm: all of a workstation's programs hang for ten seconds
# Needs: Samba on two nodes, of which one is paused
# Story: A client opens two drawings for writing while the other node is silent, so both must wait until the site gives that up.
#   Its next request is answered before them. It cancels one open, and the other succeeds. The cancelled one keeps nobody out.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv:3
M=$(mnt skarv-2)
for name in hull keel; do must save "$M/$name" old; done
must lab share skarv
windows_client skarv-2
must client_does "other, cad = Client('10.42.1.3'), Client('10.42.1.2'); other.open('hull', READ, share=1)
def send(command, body, flags=0, number=None, ids=None):
    head = struct.pack('<4sHHIHHIIQ8sQ16x', b'\\xfeSMB', 64, 1, 0, command, 8, flags, 0, number or cad.count, ids or struct.pack('<II', 0, cad.tree), cad.login)
    cad.count += not number
    cad.link.sendall(struct.pack('>I', 64 + len(body)) + head + body)
def receive():
    reply = cad.link.recv(int.from_bytes(cad.link.recv(4, socket.MSG_WAITALL), 'big'), socket.MSG_WAITALL)
    return reply, (int.from_bytes(reply[12:14], 'little'), int.from_bytes(reply[8:12], 'little'))
def begin_open(name):
    send(5, struct.pack('<HBBI16xIIIIIHH8x', 57, 0, 0, 2, WRITE, 0, 0, 1, 0, 120, len(wide(name))) + wide(name))
    reply, what = receive()
    assert what == (5, 0x103), what
    return reply
cad.close(cad.open('keel', READ))"
must lab pause skarv-3
client_does "begin_open('hull'); keel = begin_open('keel'); send(13, struct.pack('<HH', 4, 0)); assert receive()[1] == (13, 0)" ||
    shows "the opens were not deferred"
client_does "send(12, struct.pack('<HH', 4, 0), 2, int.from_bytes(keel[24:32], 'little'), keel[32:40]); assert receive()[1] == (5, 0xc0000120)" ||
    shows "a deferred open cannot be cancelled"
client_does "reply, what = receive(); assert what == (5, 0), what; cad.write(reply[128:144], b'new'); cad.close(reply[128:144])" ||
    shows "the deferred open has failed"
must grep new "$M/hull"
client_does "third = Client('10.42.1.1'); third.close(third.open('keel', WRITE))" || shows "the cancelled open keeps another node out"
holds
