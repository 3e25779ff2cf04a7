#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: A program renames two drawings through Samba, by handles that it keeps open. Bergen then saves both. A preview reads the first, and the program overwrites it.
#   It deletes the second through its old handle. Both of bergen's versions are gone, with no copy or record. Breaks P4, P5, P39 and windows.md ("unless it had the older
#   one open", "its delete is for that one"). It is the same if the old handle is renamed after the version has come, and then deleted.
# Cause: crates/fs/src/samba/mod.rs, `Documents`, knows a handle only by the name that it was opened with, and does not follow the client's own rename.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1)
must lab share skarv
windows_client


names='hull keel'
for name in $names; do
    was=$name-draft
    control && was=$name
    must save "$B/$was" first
    must lab settle
    must client_does "cad = globals().get('cad') or Client('10.42.2.1'); $name = cad.open('$was', READ | DELETE); cad.read($name, 99)"
    control || must client_does "cad.rename($name, '$name')"
done
settle
for name in $names; do must save "$B/$name" "bergen's $name"; done
must lab settle
must client_does "preview = cad.open('hull', READ); cad.read(preview, 99); cad.close(preview)"
must client_does "saving = cad.open('hull', WRITE); cad.write(saving, b'the work of skarv\n'); cad.close(saving); cad.close(hull)"
must client_does "cad.set(keel, 13, b'\1'); cad.close(keel)"
settle
lost=
for name in $names; do grep -rq "bergen's $name" "$B" || lost+=" $name"; done
[ -z "$lost" ] || shows "bergen's version is gone, with no copy, of:$lost"
holds
