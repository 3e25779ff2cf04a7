#!/bin/bash
# Harm: security
# Needs: ordinary use
# Story: A file belongs to Ola, but is in a folder that he may not enter. A cleaned version is saved over it, and only then is the folder opened to all.
#   At a vessel the folder's new mode arrives ahead of the new bytes, and Ola reads the old ones. Breaks P26. In the control it is somebody else's file.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "bergen"\n[[site]]\nname = "skarv"\nlink = { rate_mbit = 2, round_trip_ms = 100 }\n')
B=$(mnt bergen-1) S=$(mnt skarv-1)
must install -d -m 700 "$B/folder"
must install -m 644 -o "$(control && echo 7001 || echo 7002)" <(echo SECRET) "$B/folder/review"
settle
must dd if=/dev/urandom of="$B/folder/review" bs=1M count=20 conv=fsync
must chmod 755 "$B/folder"
is_open() { [ "$(stat -c %a "$S/folder")" = 755 ]; }
within 15 is_open
! as 7002 grep -qs SECRET "$S/folder/review" || shows "Ola reads the old bytes at the vessel"
holds
