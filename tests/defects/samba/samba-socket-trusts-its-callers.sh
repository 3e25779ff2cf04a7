#!/bin/bash
# Harm: a user could speak for Samba, or a broken module stop the node
# Needs: a local user, or a module of another release
# Story: A user cannot connect to the socket, and the node's own user, who can, is not answered. Root sends requests that are not in the protocol,
#   and is hung up on each time. The share goes on working.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
as_service skarv-1
must lab share skarv
cat >"$T/speak.py" <<'P'
import os, socket, struct, sys
os.chdir(sys.argv[1])
def request(verb, flags=0, handle=0, text=b'', length=0): return struct.pack('<BBHIQQII', verb, flags, length or len(text), 0, handle, 0, 1, 7) + text
def answers(*requests):
    link = socket.socket(socket.AF_UNIX); link.connect('samba.sock'); link.settimeout(60)
    for count, it in enumerate(requests):
        try:
            link.sendall(it)
            if not link.recv(4): return count
        except ConnectionError: return count
    return len(requests)
hello = request(1, 2)
print(eval(sys.argv[2]))
P
speak() { as "$1" /usr/bin/python3 "$T/speak.py" "$(data skarv-1)" "$2" 2>&1; }
[[ $(speak 7001 'answers(hello)') == *PermissionError* ]] || shows "any user can connect"
[ "$(speak "$(id -u nobody)" 'answers(hello)')" = 0 ] || shows "the node's user is answered"
[ "$(speak 0 'answers(hello, request(9))')" = 2 ] || untried "root is not answered"
said=$(speak 0 "[answers(request(9)), answers(request(1, 1))] + [answers(hello, it) for it in
    (hello, request(99), request(2, length=65535), request(4, handle=5), request(6, handle=5), request(3))]")
[ "$said" = "[0, 0, 1, 1, 1, 1, 1, 1]" ] || shows "the numbers of answers are $said"
grep -q "same release of hawser-samba" "$(log skarv-1)" || shows "the log does not say what to do about another protocol"
must lab exec skarv smbclient //10.42.1.1/tree -U root%root -c "mkdir plans"
must test -d "$(mnt skarv-1)/plans"
holds
