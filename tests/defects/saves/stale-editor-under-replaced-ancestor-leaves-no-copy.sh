#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: As in stale-editor-in-replaced-directory-leaves-no-copy, but the directory that is replaced lies further up. One drawing is saved by rename,
#   and one through Samba. A third editor works in the directory that was moved, and must be known there as before. Breaks P4.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must lab share skarv
client() { lab exec skarv smbclient //10.42.2.1/tree -U root%root -c "$1"; }
must mkdir -p "$B/ship/hull" "$B/next/hull"
for name in renamed shared followed; do must save "$B/ship/hull/$name" "first draft"; done
settle
program cad
must does cad "open('$S/ship/hull/renamed').read(); os.chdir('$S/ship/hull'); open('followed').read()"
must client "get ship/hull/shared $T/loaded"
for name in renamed shared; do must save "$B/next/hull/$name" "$name ashore"; done
must save "$B/ship/hull/followed" "followed ashore"
must mv "$B/ship" "$B/last"
must mv "$B/next" "$B/ship"
settle
must does cad "for name in '$S/ship/hull/renamed', 'followed':
    with open(name + '.new', 'w') as file: file.write('edited')
    os.rename(name + '.new', name)
os.chdir('/')"
must client "put $T/loaded ship/hull/shared"
settle
for name in renamed shared followed; do grep -rqs "$name ashore" "$B" || lost+=" $name"; done
[ -z "${lost:-}" ] || shows "the office's versions are in no file:$lost"
holds
