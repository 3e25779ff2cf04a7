#!/bin/bash
# Harm: a file mixes two versions
# Promise: P39, P52
# Needs: a client that loses its connection, or its node
# Story: A client empties three drawings and writes the start of each. It writes the rest of one through another node, and of one from another address:
#   both must then be whole. The node that has the third dies, so the rest of that must be refused, until the client saves all of it.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv:3
M=$(mnt skarv-2)
for name in moved roamed failed; do must save "$M/$name" "old drawing"; done
must lab share skarv
windows_client skarv-2
must client_does "machine = os.urandom(16); random = os.urandom
os.urandom = lambda count: machine if count == 16 else random(count)
def begin(client, name): client.write(client.open(name, READ | WRITE, disposition=5), b'NEW-')
def rest(client, name):
    file = client.open(name, READ | WRITE)
    try: write_at(client, file, 4, b'VERSION')
    finally: client.close(file)
cad, last = Client('10.42.1.1'), Client('10.42.1.1')
begin(cad, 'moved'); begin(cad, 'roamed'); begin(last, 'failed'); cad.link.close()"
for name in moved roamed; do must within 30 sh -c "grep NEW- '$M/$name'?*"; done
has() { [ "$(cat "$M/$1")" = "$2" ] || shows "$1 has '$(cat "$M/$1")'"; }

must client_does "rest(Client('10.42.1.3'), 'moved')
connect = socket.create_connection; socket.create_connection = lambda to: connect(to, source_address=('127.0.0.2', 0))
cad = Client('10.42.1.2'); rest(cad, 'roamed')"
for name in moved roamed; do
    has $name NEW-VERSION
    grep -qs "old drawing" "$M/$name"?* || shows "the old $name is in no copy"
done

must lab kill skarv-1
client_does "assert fails(IO_ERROR, lambda: rest(cad, 'failed'))" || shows "the rest of a save whose start is lost was not refused"
has failed "old drawing"
must client_does "file = cad.open('failed', WRITE, disposition=5); cad.write(file, b'ALL-NEW'); cad.close(file); rest(cad, 'failed')"
has failed ALL-VERSION
holds
