#!/bin/bash
# Harm: a file has zeros, or an old part, in place of what a client has written
# Promise: P39, P52
# Needs: a client that loses its connection, or its node
# Story: A client lengthens files and writes new ones, and loses its connection. It opens each anew and writes the rest, so each must then be whole.
#   So must one whose header comes last, unless that is refused because the length has changed.
#   Its node dies with more such saves: the rest of those must be refused, but not a new copy or a log's next line.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv:3
M=$(mnt skarv-2)
for name in longer lost-longer log; do must save "$M/$name" old; done
for name in header inside; do must save "$M/$name" "old drawing"; done
must lab share skarv
windows_client skarv-2
must client_does "def begin(client, name, at): write_at(client, client.open(name, READ | WRITE, disposition=3), at, b'NEW-')
def rest(name, at, disposition=3):
    file = cad.open(name, READ | WRITE, disposition=disposition)
    try: write_at(cad, file, at, b'REST')
    finally: cad.close(file)
gone, last, cad = Client('10.42.1.1'), Client('10.42.1.1'), Client('10.42.1.2')
begin(gone, 'longer', 4); begin(gone, 'header', 12); begin(gone, 'new', 0)
file = gone.open('inside', WRITE); gone.write(file, b'....'); write_at(gone, file, 4, b'NEW-'); gone.link.close()
begin(last, 'lost-longer', 4); begin(last, 'log', 4); begin(last, 'lost-new', 0); begin(last, 'again', 0)"
for name in longer header new inside; do must within 30 sh -c "grep NEW- '$M/$name'?*"; done
has() { [ "$(tr '\0\n' '0/' <"$M/$1")" = "$2" ] || shows "$1 has '$(tr '\0\n' '0/' <"$M/$1")', in $(ls -m "$M")"; }
refuses() { client_does "assert fails(IO_ERROR, lambda: $1)" || shows "$1 was not refused"; }

must client_does "rest('longer', 8); rest('new', 4); rest('inside', 0)"
has inside RESTNEW-ing/
has longer old/NEW-REST
has new NEW-REST
refuses "rest('header', 0)"
has header "old drawing/"
must lab kill skarv-1
refuses "rest('lost-longer', 8)"
has lost-longer old/
must within 60 test ! -e "$M/lost-new"
refuses "rest('lost-new', 4)"
[ ! -s "$M/lost-new" ] || shows "the rest of a new file has its name"
must client_does "rest('log', 4); rest('again', 4, disposition=5)"
has log old/REST
has again 0000REST
holds
