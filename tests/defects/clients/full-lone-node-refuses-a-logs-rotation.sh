#!/bin/bash
# Harm: a valid call is refused
# Promise: P6 (on a full disk "reads, renames and deletes still work")
# Needs: a full disk
# Story: Like full-disk-refuses-a-logs-rotation, on a site of one node. The log is rotated to a name that has just been vacated, and then to one
#   that is taken. A refused save before and after shows that the disk is full. In the control the logger has synced.
# Cause: crates/fs/src/names/staged.rs, `needs_all_bytes`.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "bergen"\ndisk_mib = 128\n')
B=$(mnt bergen-1) DISK=$HAWSER_LAB/nodes/bergen-1/disk
for name in log log.1 log.1.1; do must save "$B/$name" "$name"; done
program logger
must does logger "log = os.open('$B/log', os.O_WRONLY | os.O_APPEND); lines = os.urandom(3500000); os.write(log, lines)"
! control || must does logger "os.fsync(log)"
fill() { rm -f "$DISK/filler"; fallocate -l $(($(df --output=avail -k "$DISK" | tail -n 1) - 3000))K "$DISK/filler"; }
must within 20 fill
is_full() { control || ! save "$B/probe" probe; }
must is_full
does logger "os.rename('$B/log.1', '$B/log.2'); os.rename('$B/log', '$B/log.1'); os.rename('$B/log.1', '$B/log.1.1')" || shows "a rename was refused"
must is_full
rm "$DISK/filler"
must within 60 does logger "os.fsync(log)"
does logger "assert open('$B/log.1.1', 'rb').read() == b'log\n' + lines" || shows "the lines have not followed the log"
holds
