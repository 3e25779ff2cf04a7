#!/bin/bash
# Story: Two nodes of a site have this release and Samba, and the third has the last. A client saves, keeps another node's writer out, and goes on with
#   a save that was broken off. The third node must show each result, and misread nothing.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

must cp "${HAWSER_LAST:-$(dirname "$0")/../../../target/old/0ec16ca0}" "$T/last"
up --hawser "$T/last" < <(topology_of skarv:3)
M=$(mnt skarv-3)
must save "$M/hull" "old drawing"
for node in skarv-1 skarv-2; do
    must lab install $node "$(realpath "$HAWSER")"; must lab stop $node; must lab start $node
    must lab share $node
done
windows_client skarv-1
has() { [ "$(cat "$M/$1")" = "$2" ] || shows "$1 has '$(cat "$M/$1")', in $(ls -m "$M")"; }

must client_does "cad, other = Client('10.42.1.1'), Client('10.42.1.2')
file = cad.open('deck', WRITE, disposition=2); cad.write(file, b'deck')"
client_does "assert fails(SHARING_VIOLATION, lambda: other.open('deck', WRITE))" || shows "two nodes may write one file"
must client_does "cad.close(file); cad.write(cad.open('hull', WRITE, disposition=5), b'NEW-'); cad.link.close()"
has deck deck
must within 30 sh -c "grep NEW- '$M/hull'?*"
has hull "old drawing"
must client_does "cad = Client('10.42.1.1'); file = cad.open('hull', READ | WRITE); write_at(cad, file, 4, b'VERSION'); cad.close(file)"
has hull NEW-VERSION
! grep -h "panicked\|nonsense" "$HAWSER_LAB"/logs/* || shows "a node misread something"
holds
