#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: As killed-node-maps-old-version, but the program has closed its descriptors, and has stored into one of the files. The mappings show the old
#   versions for good. Breaks P8.
# Cause: a dead mount opens nothing, and takes no order to drop pages.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
as_service bergen-3
node=$!
HERE=$(mnt bergen-3)
for name in read written; do must dd if=/dev/zero of="$(mnt bergen-2)/$name" bs=4096 count=2 conv=fsync; done
program viewer
must does viewer "
libc = ctypes.CDLL(None, use_errno=True); libc.mmap.restype = ctypes.c_void_p
def mapped(name, flags, rights):
    file = os.open('$HERE/' + name, flags)
    start = libc.mmap(None, 8192, rights, mmap.MAP_SHARED, file, 0)
    os.close(file); ctypes.string_at(start, 8192)
    return start
starts = [mapped('read', os.O_RDONLY, 1), mapped('written', os.O_RDWR, 3)]
ctypes.memmove(starts[1], b'7', 1)
# A system call fails where a load would end the viewer with SIGBUS.
def can_read(address): return libc.write(os.memfd_create('copy'), ctypes.c_void_p(address), 1) == 1"
must kill -9 "$node"
for name in read written; do printf new | must dd of="$(mnt bergen-2)/$name" bs=4096 seek=1 conv=notrunc,fsync; done
within 15 does viewer "assert not any(can_read(start + 4096) for start in starts)" || shows "a mapping has the old version"
holds
