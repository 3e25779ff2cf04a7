#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: A Windows machine has `hull` open. Bergen renumbers: `hull` becomes `hull-a`, and `next` becomes `hull`. After all has settled, the machine opens the
#   new `hull` and deletes it. That succeeds, and the file stays. Breaks P2 and P39.
# Cause: crates/fs/src/samba/mod.rs, `deletes_earlier_version`, takes the unlink for the old handle's, though the client has the present file open too.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must lab share skarv
windows_client

must save "$B/hull" first
must save "$B/next" second
settle
must client_does "pc = Client('10.42.2.1'); shown = pc.open('hull', READ); pc.read(shown, 5)"
must mv "$B/hull" "$B/hull-a"
must mv "$B/next" "$B/hull"
settle
! control || must client_does "pc.close(shown)"
must client_does "pc.close(pc.open('hull', DELETE, DELETE_ON_CLOSE))"
settle
[ ! -e "$S/hull" ] || shows "the delete succeeded, and the file is still there"
holds
