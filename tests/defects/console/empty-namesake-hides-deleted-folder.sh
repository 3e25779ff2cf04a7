#!/bin/bash
# Harm: wrong answer
# Promise: A deleted directory comes back with what was deleted along with it (history.md).
# Needs: plain use
# Story: A folder of 20 files is deleted. Somebody else makes a folder of that name, and removes it. The restore succeeds, and brings back no file.
#   The same user, over a minute later, has the same effect.
# Cause: The line was drawn at the last directory of that name, although nothing had been deleted from that one.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must mkdir -m 777 "$B/all" "$B/all/p2"
for part in $(seq 20); do must save "$B/all/p2/$part" "$part"; done
settle
must rm -r "$B/all/p2"
settle
if ! control; then
    must as 7001 mkdir -m 777 "$B/all/p2"
    must chown 0:0 "$B/all/p2"
    must as 7001 rmdir "$B/all/p2"
    settle
fi
said=$(on bergen-1 restore "$B/all/p2" 2>&1)
[ "$(find "$B/all/p2" -type f | wc -l)" = 20 ] || shows "the files are not back: $said"
holds
