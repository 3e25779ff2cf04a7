#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: A Windows machine holds a handle on a drawing only for its attributes. Kari deletes the drawing while the vessel is cut off, which takes effect at that handle's close.
#   The link returns, bergen's newer save arrives, and the handle is closed. Bergen's save is deleted at every site, with no record. Breaks P5 and P39.
# Cause: Samba opens such a handle with O_PATH, which never reaches the node. So crates/fs/src/samba/mod.rs, `deletes_earlier_version`, finds no older version open. It
#   mended samba-pending-delete-removes-newer-version only for handles that may read or write.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1)
must lab share skarv
windows_client

must save "$B/hull.dwg" first
must lab settle
must client_does "viewer, kari = Client('10.42.2.1'), Client('10.42.2.1'); shown = viewer.open('hull.dwg', 0x80)"
must lab cut skarv
must client_does "kari.close(kari.open('hull.dwg', DELETE, DELETE_ON_CLOSE))"
# In the control the viewer closes before the link is back.
! control || must client_does "viewer.close(shown)"
must save "$B/hull.dwg" "a day of work at bergen"
sleep 3
must lab heal
must lab settle
control || client_does "viewer.close(shown)"
sleep 3
must lab settle
grep -rq "a day of work" "$B" || shows "bergen's save is gone at every site: $(on bergen-1 conflicts)"
holds
