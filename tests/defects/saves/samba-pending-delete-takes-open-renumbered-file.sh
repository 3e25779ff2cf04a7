#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: A viewer has `hull` open through Samba, and Kari deletes it, which takes effect at the viewer's close. Bergen renumbers: `hull` becomes `hull-a`, and `next`
#   becomes `hull`. The viewer reloads: it opens the new `hull`, and then closes the old. The new drawing, which nobody deleted, is deleted everywhere.
#   Breaks P1 and windows.md ("its delete is for that one"). A handle that is only for attributes does the same.
# Cause: crates/fs/src/samba/mod.rs, `deletes_earlier_version`: with `has_present`, an open file that was moved away no longer counts as displaced.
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
must mv "$B/hull" "$B/hull-a"
must mv "$B/next" "$B/hull"
settle
must client_does "new = viewer.open('hull', READ); viewer.read(new, 5)"
# In the control the new one is closed first.
if control; then client_does "viewer.close(new); viewer.close(shown)"; else client_does "viewer.close(shown); viewer.close(new)"; fi
settle
grep -rq "a day of work" "$B" || shows "the other drawing is gone at every site: $(on bergen-1 conflicts)"
holds
