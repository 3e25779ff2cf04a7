#!/bin/bash
# Harm: none, but a disk that stays full
# Needs: a disk that is nearly full
# Story: A file manager has read a scan, and deletes a vessel's later version. Its bytes are held, since that may be the first step of a save.
#   They have a lasting record, which keeps them on the full disk. Once that is dismissed, a save that needs their room must get it, and nothing may come back.
. "$(dirname "$0")/../lib.sh"

up <<TOML
[[site]]
name = "bergen"
disk_mib = 256
[[site]]
name = "skarv"
TOML
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/scan" "first"
settle
program files
manager=$!
must does files "open('$B/scan').read()"
must dd if=/dev/urandom of="$S/scan" bs=1M count=24 conv=fsync
settle
must does files "os.unlink('$B/scan')"
settle
must fallocate -l "$(($(df --output=avail -B1 "$B" | tail -n 1) - 8 * 2 ** 20))" "$HAWSER_LAB/nodes/bergen-1/disk/filler"
kill "$manager"
wait "$manager" 2>/dev/null
[ "$(on bergen-1 unread | grep -c "MB  scan  (saved by root at skarv); kept until")" = 1 ] || shows "the scan has no lasting record"
[ "$(kept_unread bergen-1 "$B/scan" | wc -c)" -ge $((24 * 2 ** 20)) ] || shows "the scan's bytes have gone"
must on bergen-1 resolve "$B/scan" --unread --dismiss
within 90 dd if=/dev/urandom of="$B/scan" bs=1M count=14 conv=fsync || shows "the deleted scan still takes its room"
[ "$(ls "$B")" = scan ] || shows "it has come back: $(ls "$B" | xargs)"
holds
