#!/bin/bash
# Harm: a program that saves by deleting and making its file again loses the name
# Needs: a name of 255 bytes
# Story: A client deletes such a file and makes it again, and then renames it to a backup and back.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up <<<$'case_insensitive = true\n[[site]]\nname = "skarv"'
M=$(mnt skarv-1) name=$(printf 'a%.0s' $(seq 251)).dwg
must save "$M/$name" first
must lab share skarv
windows_client
must client_does "cad = Client('10.42.1.1'); cad.close(cad.open('$name', DELETE, DELETE_ON_CLOSE))"
client_does "file = cad.open('$name', WRITE | DELETE, disposition=2); cad.write(file, b'second')" || shows "the name cannot be made again"
client_does "cad.rename(file, '${name%.dwg}.bak'); cad.rename(file, '$name'); cad.close(file)" || shows "it cannot be renamed and back"
[ "$(ls "$M") $(cat "$M/$name")" = "$name second" ] || shows "the share has $(ls -m "$M")"
holds
