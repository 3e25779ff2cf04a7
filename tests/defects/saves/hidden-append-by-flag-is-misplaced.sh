#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: What is left of unprivileged-node-misplaces-appends: the write comes through io_uring, so no system call has its flag.
#   No record is lost, but those that meet at one offset end in conflict copies, and not in the log. Breaks P3.
# Cause: only `/proc` tells an append by RWF_APPEND from a write at the file's end.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
must install -m 666 /dev/null "$(mnt bergen-1)/log"
cat >"$T/append.py" <<'P'
import ctypes, mmap, os, struct, sys
libc, params = ctypes.CDLL(None), ctypes.create_string_buffer(120)
ring = libc.syscall(425, 1, params)
sq, cq = struct.unpack_from('7I', params, 40), struct.unpack_from('6I', params, 80)
rings, entry = mmap.mmap(ring, max(sq[6] + 4, cq[5] + 32)), mmap.mmap(ring, 64, offset=0x10000000)
def append(n, file, data):
    if os.environ.get('CONTROL'): return os.pwritev(file, [data], 0, os.RWF_APPEND)
    entry[:32] = struct.pack('=BBHiqQII', 23, 0, 0, file, 0, ctypes.cast(data, ctypes.c_void_p).value, len(data), os.RWF_APPEND)
    struct.pack_into('I', rings, sq[1], n + 1)
    libc.syscall(426, ring, 1, 1, 1, 0, 0)
    struct.pack_into('I', rings, cq[0], n + 1)
    return struct.unpack_from('i', rings, cq[5] + n % 2 * 16 + 8)[0]
files = [os.open(path, os.O_WRONLY) for path in sys.argv[1:]]
for node, file in enumerate(files): assert append(node, file, b'node %d\n' % node) == 7
for file in files: os.fsync(file)
P
must as 7001 /usr/bin/python3 "$T/append.py" "$(mnt bergen-1)/log" "$(mnt bergen-2)/log" "$(mnt bergen-3)/log"
kept=$(grep node "$(mnt bergen-1)/log" | sort -u | wc -l)
[ "$kept" = 3 ] || shows "of 3 appends that fsync confirmed, $kept are in the log"
holds
