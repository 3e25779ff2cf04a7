#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: Kari saves a drawing through NFS-Ganesha and closes it. The server keeps it open, but it must not count as being edited.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must mkdir -m 777 "$B/hulls"
serve_nfs /ships/hulls
must by 7001 "nfs.save('/lines', 'kari', os.O_CREAT)"
# Notices come in the order of the opens.
program editor
must does editor "deck = open('$B/hulls/deck', 'w'); deck.write('ola'); deck.flush(); os.fsync(deck)"
is_in_use() { on bergen-1 in-use | grep "$1"; }
must within 90 is_in_use deck
is_in_use lines && shows "a closed file is in use"
holds
