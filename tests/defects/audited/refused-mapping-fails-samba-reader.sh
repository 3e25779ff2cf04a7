#!/bin/bash
# Harm: refusal
# Needs: a full disk on one node
# Story: A program stores into a mapping on a node whose disk is full, and its `msync` is refused. Nobody has asked for a lock. While it keeps the file
#   open, a Windows user of another node cannot read the last saved version: Samba says that it is locked. Breaks P6 and P39.
# Cause: the node keeps other nodes from locking the file by holding a lock, which `F_GETLK` reports, and Samba asks that before each read.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "bergen"\nnodes = 3\ndisk_mib = 256\n')
must lab share bergen-1
must dd if=/dev/urandom of="$(mnt bergen-3)/model" bs=1M count=2 conv=fsync
program modeller
must does modeller "pages = mmap.mmap(os.open('$(mnt bergen-3)/model', os.O_RDWR), 0)"
if ! control; then
    dd if=/dev/zero of="$(data bergen-3)/../filler" bs=64k status=none 2>/dev/null
    is_refused() { does modeller "pages[:] = os.urandom(len(pages))" && does modeller "pages.flush()" | grep -q "No space"; }
    within 30 is_refused || untried "the full disk refused no save"
fi
lab exec bergen-1 smbclient //10.42.1.1/tree -U bob%bob --configfile=/dev/null -c "get model $T/read" >"$T/said" 2>&1
! grep -q LOCK_CONFLICT "$T/said" || shows "a reader is told that the file is locked"
must cmp "$(mnt bergen-1)/model" "$T/read"
holds
