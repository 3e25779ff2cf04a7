#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: A Windows program keeps a drawing open, and bergen's version arrives. Through its old handle the program renames the drawing, and then deletes it.
#   Bergen's version, which it has never seen, is only in the history. Breaks P5 and P39.
# Cause: Samba renames by name, and so moves the newer version. `Documents` in crates/fs/src/samba/mod.rs still has the handle under the old name.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1)
must lab share skarv
windows_client
must save "$B/hull" first
must lab settle
must client_does "cad = Client('10.42.2.1'); hull = cad.open('hull', READ | DELETE); cad.read(hull, 99)"
must save "$B/hull" "bergen's work"
must lab settle
control || client_does "cad.rename(hull, 'scrap')" || holds "the rename was refused"
must client_does "cad.set(hull, 13, b'\1'); cad.close(hull)"
settle
grep -rq "bergen's work" "$B" || shows "bergen's version is gone, with no copy"
holds
