#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: A viewer has `hull` open through Samba, and Kari deletes it, which takes effect at the viewer's close. Somebody on the same node's mount renumbers:
#   `hull` becomes `hull-a`, and `next` becomes `hull`. The viewer closes, and the other drawing is deleted everywhere. Breaks P1 and windows.md ("its delete is for that one").
# Cause: crates/fs/src/samba/mod.rs: `Documents::renamed` and the path in /proc both follow the rename, but Samba deletes by the name that it opened.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must lab share skarv
windows_client

must save "$B/hull" first
must save "$B/next" "a day of work"
settle
must client_does "viewer, kari = Client('10.42.2.1'), Client('10.42.2.1'); shown = viewer.open('hull', READ); viewer.read(shown, 5)"
must client_does "kari.close(kari.open('hull', DELETE, DELETE_ON_CLOSE))"
# In the control it is bergen that renumbers.
at=$S; ! control || at=$B
must mv "$at/hull" "$at/hull-a"
must mv "$at/next" "$at/hull"
settle
client_does "viewer.close(shown)"
settle
grep -rq "a day of work" "$B" || shows "the other drawing is gone at every site: $(on bergen-1 conflicts)"
holds
