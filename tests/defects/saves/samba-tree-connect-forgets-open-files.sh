#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: A program keeps a drawing open through Samba. Its machine connects to the share once more over the same connection, as Windows does for a second logon or an
#   elevated program. Bergen's version arrives, a preview reads it, and the program saves by overwriting the name. Bergen's version is replaced with no copy. Breaks P4, P39 and
#   windows.md (a client has not seen a version that it read while it had the older one open). A pending delete likewise removes the newer version.
# Cause: the share's `root preexec` (crates/hawser/src/samba.conf) makes smbd fork at each tree connect, and the child closes every descriptor. crates/fs/src/open/handles.rs,
#   `close_by`, calls `close_document` for any process's close, so the node forgets all that the client has open.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1)
must lab share skarv
windows_client

must save "$B/hull.dwg" "DWG: first"
must lab settle
must client_does "cad = Client('10.42.2.1'); loaded = cad.open('hull.dwg', READ); cad.read(loaded, 99)"
control || must client_does "first = cad.tree; cad.connect('10.42.2.1'); cad.tree = first"
must save "$B/hull.dwg" "DWG: work of bergen"
must lab settle
must client_does "preview = cad.open('hull.dwg', READ); cad.read(preview, 99); cad.close(preview)"
must client_does "saving = cad.open('hull.dwg', WRITE); cad.write(saving, b'DWG: work of skarv \n'); cad.close(saving); cad.close(loaded)"
sleep 1
must lab settle
grep -rq "work of bergen" "$B" || shows "bergen's version was replaced, with no copy"
holds
