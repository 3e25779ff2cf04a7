#!/bin/bash
# Harm: lost data
# Promise: P1, P171
# Needs: plain use
# Story: A Windows program has streams of three drawings open, and writes each in two parts. Before that, one drawing is replaced by another site,
#   one by a job on the mount, and one, which the program has open too, is deleted by another site. Each stream must be whole in a file, or its write must fail.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv bergen
S=$(mnt skarv-1) B=$(mnt bergen-1)
for name in hull deck mast; do must save "$S/$name" first; done
must lab share skarv
windows_client skarv
must client_does "client = Client('10.42.1.1'); drawing = client.open('mast', READ)
notes = {name: client.open(name + ':notes', READ | WRITE, disposition=3) for name in ('hull', 'deck', 'mast')}"
settle
must save "$B/hull" second
must save "$S/next" second; must mv "$S/next" "$S/deck"
must rm "$B/mast"
settle
for name in hull deck mast; do
    if ! client_does "for at, part in (0, b'$name'), (4, b' is cracked'): client.call(9, struct.pack('<HHIQ16s16x', 49, 112, len(part), at, notes['$name']) + part)
client.close(notes['$name'])"; then
        [ $name = mast ] || shows "the notes on $name were refused, though it is there"
    elif ! python3 -c "import os; assert b'$name is cracked' in os.getxattr('$S/$name', 'user.DosStream.notes:\$DATA')"; then
        shows "the notes on $name were accepted, and are not in it"
    fi
done
holds
