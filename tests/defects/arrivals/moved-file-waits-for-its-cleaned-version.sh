#!/bin/bash
# Harm: security
# Story: Alice cleans files in her closed folder. She moves one of them to a shared folder, and a folder with two more. The vessel lacks the new bytes. It does
#   not show the first move yet. It shows the second, and withholds the old versions, also when Bob makes a backup of one and exchanges the other.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must install -d -o 7001 -g 7001 -m 700 "$B/closed"
must install -d -o 7001 -g 7001 -m 777 "$B/shared" "$B/closed/box"
files=("$B"/closed/{moved,box/renamed,box/exchanged}.dat)
for file in "${files[@]}"; do must as 7001 sh -c "umask 0; echo SECRET >'$file'"; done
settle
must on bergen-1 link skarv --wait '*.dat'; settle
for file in "${files[@]}"; do must as 7001 dd if=/dev/urandom of="$file" bs=300k count=1 conv=fsync; done
must as 7001 mv "$B"/closed/{moved.dat,box} "$B/shared"
must within 60 test -d "$S/shared/box"
is_held() { on skarv-1 status --json | grep -q '"held_changes": 1'; }
within 60 is_held || shows "the move does not wait: $(ls "$S/shared")"
[ "$(ls "$S/shared")" = box ] || shows "the shared folder has: $(ls "$S/shared")"
[ "$(cat "$S"/closed/moved.dat "$S"/shared/box/* | grep -c SECRET)" = 3 ] || untried "the vessel does not show the old versions"
as 7002 grep -rs SECRET "$S/shared" && shows "they are not withheld"

must as 7002 sh -c "cd '$S/shared/box' && mv renamed.dat renamed.bak && echo new >renamed.dat"
must as 7002 /usr/bin/python3 -c 'import ctypes, os, sys
os.chdir(sys.argv[1]); open("new", "w").close()
sys.exit(ctypes.CDLL(None).renameat2(-100, b"new", -100, b"exchanged.dat", 2))' "$S/shared/box"
must on bergen-1 link skarv --wait none; settle
cmp "$B/shared/moved.dat" "$S/shared/moved.dat" || shows "the move has not come through"
as 7002 grep -rs SECRET "$B/shared" "$S/shared" && shows "bob reads what alice had taken out"
holds
