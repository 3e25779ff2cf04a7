#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: A program opens a file, takes an open-file-description lock on one record, writes it and closes the file. It opens the file again at once and
#   locks another record. The first record stays locked, on every node, for as long as the second open lasts. Breaks P13, and semantics.md's first line.
# Cause: such a lock's owner is the address of the kernel's file, which the next open gets. crates/fs/src/locks/mod.rs, `lock`, then points that owner's
#   entry in `lock_owners` at the new handle before the old handle's release has come to `unlock_all`, which so finds nothing to unlock.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
must save "$(mnt bergen-1)/parts" "0123456789abcdefghij"
timeout 50 python3 - "$(mnt bergen-1)/parts" "$(mnt bergen-2)/parts" <<'P'
import fcntl, os, struct, sys, time
def lock(file, start, kind=fcntl.F_WRLCK, how=fcntl.F_OFD_SETLKW): fcntl.fcntl(file, how, struct.pack('hhqqi4x', kind, 0, start, 10, 0))
# Only so that the kernel uses the address again every time.
os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
colleague = os.open(sys.argv[2], os.O_RDWR)
for _ in range(5):
    first = os.open(sys.argv[1], os.O_RDWR); lock(first, 0); os.pwrite(first, b'x', 0); os.close(first)
    if os.environ.get('CONTROL'): time.sleep(1)
    second = os.open(sys.argv[1], os.O_RDWR); lock(second, 10)
    time.sleep(2)
    try: lock(colleague, 0, how=fcntl.F_OFD_SETLK)
    except BlockingIOError: sys.exit(7)
    lock(colleague, 0, fcntl.F_UNLCK); os.close(second)
P
case $? in 0) holds;; 7) shows "a record is still locked 2 s after the file that had the lock was closed";; *) untried "the program failed";; esac
