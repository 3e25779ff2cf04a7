#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: A viewer has hull.dwg open through Samba, and Kari deletes it, which takes effect at the viewer's close. Bergen meanwhile renumbers: hull.dwg becomes hull-a.dwg, and
#   another drawing, with a day of work, becomes hull.dwg. That arrives, and the viewer closes. The other drawing is deleted at every site, with no record. Breaks P1, P5 and
#   windows.md ("While it has the older one open, its delete is for that one").
# Cause: crates/fs/src/samba/mod.rs, `deletes_earlier_version`: `is_displaced` is true only if the open file is gone or is a copy, and not if another site has moved it away.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1)
must lab share skarv
windows_client

must save "$B/hull.dwg" first
must save "$B/next.dwg" "a day of work at bergen"
sleep 3
must lab settle
must client_does "viewer, kari = Client('10.42.2.1'), Client('10.42.2.1'); shown = viewer.open('hull.dwg', READ); viewer.read(shown, 5)"
must lab cut skarv
must client_does "kari.close(kari.open('hull.dwg', DELETE, DELETE_ON_CLOSE))"
# In the control the viewer closes before the link is back.
! control || must client_does "viewer.close(shown)"
must mv "$B/hull.dwg" "$B/hull-a.dwg"
must mv "$B/next.dwg" "$B/hull.dwg"
sleep 3
must lab heal
must lab settle
control || client_does "viewer.close(shown)"
sleep 3
must lab settle
grep -rq "a day of work" "$B" || shows "bergen's save is gone at every site: $(on bergen-1 conflicts)"
holds
