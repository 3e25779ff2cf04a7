#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: A Windows program keeps `hull` open. A program on that node's mount saves it with a backup: `hull` becomes `hull.bak`, and a new `hull` is made.
#   Bergen's version arrives, a preview reads it, and the Windows program overwrites `hull`. Bergen's version is gone with no copy. Breaks P4, P39 and
#   windows.md ("unless it had the older one open").
# Cause: crates/fs/src/names/mod.rs calls `Documents::renamed` for anybody's rename on this node. Samba's record follows only Samba's renames: its client still knows the file as `hull`.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must lab share skarv
windows_client

must save "$B/hull" first
settle
must client_does "cad = Client('10.42.2.1'); loaded = cad.open('hull', READ); cad.read(loaded, 99)"
control || { must mv "$S/hull" "$S/hull.bak"; must save "$S/hull" second; }
settle
must save "$B/hull" "work of bergen"
settle
must client_does "preview = cad.open('hull', READ); cad.read(preview, 99); cad.close(preview)"
must client_does "saving = cad.open('hull', WRITE); cad.write(saving, b'the work of skarv\n'); cad.close(saving); cad.close(loaded)"
settle
grep -rq "work of bergen" "$B" || shows "bergen's version was replaced, with no copy"
holds
