#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: As samba-pending-delete-behind-attribute-handle, but a preview on the machine with the handle reads bergen's version before the handle is closed.
#   Bergen's save is deleted at every site, with no record. Breaks P5, P39 and windows.md ("unless it had the older one open").
# Cause: crates/fs/src/samba/mod.rs: `counts_as_seen` does not ask `open_by_path`, so the preview becomes the client's basis, and `deletes_earlier_version` gives way.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must lab share skarv
windows_client

must save "$B/hull" first
settle
must client_does "viewer, kari = Client('10.42.2.1'), Client('10.42.2.1'); shown = viewer.open('hull', 0x80)"
must lab cut skarv
must client_does "kari.close(kari.open('hull', DELETE, DELETE_ON_CLOSE))"
must save "$B/hull" "a day of work"
must lab heal
settle
control || must client_does "preview = viewer.open('hull', READ); viewer.read(preview, 5); viewer.close(preview)"
client_does "viewer.close(shown)"
settle
grep -rq "a day of work" "$B" || shows "bergen's save is gone at every site: $(on bergen-1 conflicts)"
holds
