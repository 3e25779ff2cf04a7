#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: A node runs as the Debian package runs it, and the administrator has closed the top of the tree to outsiders (`chmod 750`). There is no fault. After another
#   node's fsync has returned, a mapping still shows the old bytes about half the time, and where the file has grown it gives SIGBUS. Breaks P8, and semantics.md's "a save waits
#   up to 0.2 s for those to be dropped".
# Cause: crates/fs/src/fuse/cache.rs, `Refresh::run`. The refresh looks the file up through the mount's root, which the node's user may not search. It then drops the pages
#   in a task that nobody waits for, and never gives the kernel the new size.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
control || must chmod 750 "$(mnt bergen-1)"
as_service bergen-2
said=$(timeout 50 python3 - "$(mnt bergen-1)/table" "$(mnt bergen-2)/table" <<'P'
import ctypes, os, sys
SIZE = 8 << 20
writer = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT); os.write(writer, b'0' * SIZE); os.fsync(writer)
mmap = ctypes.CDLL(None).mmap; mmap.restype = ctypes.c_void_p
start = mmap(None, ctypes.c_size_t(2 * SIZE), 1, 1, os.open(sys.argv[2], os.O_RDONLY), ctypes.c_long(0))
old = 0
for count in range(100):
    ctypes.string_at(start, SIZE)
    os.pwrite(writer, b'%08d' % count, SIZE - 8); os.fsync(writer)
    old += ctypes.string_at(start + SIZE - 8, 8) != b'%08d' % count
if old: print(f'{old} of 100 reads of the mapping missed a save that had returned.', flush=True)
os.pwrite(writer, b'x' * 4096, SIZE); os.fsync(writer)
if not os.fork(): os._exit(ctypes.string_at(start + SIZE, 1) != b'x')
if status := os.wait()[1]: print(f'Reading what had been added ended with status {status}.')
P
) || untried "the program failed"
[ -z "$said" ] || shows $said
holds
