#!/bin/bash
# Harm: a document is left under a temporary name
# Story: A document's name has all 255 bytes, which Samba can open and cannot make. A save in Word's way renames it aside.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
sites bergen
M=$(mnt bergen-1)
name=$(printf 'a%.0s' $(seq 250)).docx
must mkdir -m 777 "$M/yard"
must save "$M/yard/$name" first
must chmod 666 "$M/yard/$name"
must lab share bergen
smb() { lab exec bergen smbclient //10.42.1.1/tree -U alice%alice -D yard -c "$1"; }
smb "rename $name ~WRL0002.tmp" && smb "rename ~WRL0002.tmp $name"
[ -e "$M/yard/$name" ] || shows "the document has lost its name"
smb "rename $name ${name:1}" || shows "its name cannot be shortened by one byte"
[ "$(cat "$M/yard/${name:1}")" = first ] || shows "it is not under the shorter name"
holds
