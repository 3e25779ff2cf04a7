#!/bin/bash
# Harm: a valid call is refused
# Promise: P6 (on a full disk "reads, renames and deletes still work")
# Needs: a full disk
# Story: A logger has lines staged when another node fills the disks. A rotation renames log.1 to log.2, and renames log to that name, which is free.
#   The rename fails with ENOSPC. Before 767a67ac and c9a45d49 it worked. In the control the logger has synced.
#   On a site of three, another node's rename of such a new file to a name that never was taken waits 40 s.
# Cause: crates/fs/src/names/staged.rs, `bring_bytes_along`: a name that was vacated in the last 2 s counts as replaced, also for a log whose saved part is whole.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "bergen"\nnodes = 3\ndisk_mib = 128\n')
B=$(mnt bergen-3) OTHER=$(mnt bergen-2)
must save "$B/log" today
must save "$B/log.1" yesterday
must dd if=/dev/urandom of="$B/fill" bs=1M count=55 conv=fsync
program logger
must does logger "log = os.open('$B/log', os.O_WRONLY | os.O_APPEND); os.write(log, os.urandom(2000000))"
! control || must does logger "os.fsync(log)"
for size in 2M 256K; do
    for n in $(seq 60); do dd if=/dev/urandom of="$OTHER/fill-$size-$n" bs=$size count=1 iflag=fullblock conv=fsync 2>/dev/null || break; done
done
must mv "$B/log.1" "$B/log.2"
said=$(mv "$B/log" "$B/log.1" 2>&1) || shows "the rename was refused: ${said##*: }"
holds
