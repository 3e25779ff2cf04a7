#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: One program on a lone node appends blocks of 4 MiB to a file that it opened with O_APPEND, one at a time, through io_uring. Every call, the fsync and the close
#   succeed. The file has the right length, but the megabytes of a block are in the wrong order. Breaks P3 and P10. docs/semantics.md tells users of io_uring to "open with O_APPEND".
# Cause: for an asynchronous call the kernel sends all its requests at once. Each becomes an `Edit::Append` in a task of its own (crates/fs/src/fuse/adapter.rs, `write`),
#   so they are staged in whatever order those run. `write_part` (fs/src/open/appends.rs) assumes that one follows the other's answer.
# Remedy: take FUSE_ASYNC_DIO, which fuser asks for by default, out of the flags, or stage a file's appends in the order of their offsets.
. "$(dirname "$0")/../lib.sh"

init_lone_node
must start_lone_node
must within 20 mountpoint -q "$M"
cat >"$T/append.py" <<'P'
import ctypes, mmap, os, struct, sys
libc, params = ctypes.CDLL(None), ctypes.create_string_buffer(120)
ring = libc.syscall(425, 1, params)
sq, cq = struct.unpack_from('7I', params, 40), struct.unpack_from('6I', params, 80)
rings, entry = mmap.mmap(ring, max(sq[6] + 4, cq[5] + 32)), mmap.mmap(ring, 64, offset=0x10000000)
def by_ring(file, data):
    n, = struct.unpack_from('I', rings, sq[1])
    entry[:28] = struct.pack('=BBHiqQI', 23, 0, 0, file, -1, ctypes.cast(data, ctypes.c_void_p).value, len(data))
    struct.pack_into('I', rings, sq[1], n + 1)
    libc.syscall(426, ring, 1, 1, 1, 0, 0)
    assert struct.unpack_from('I', rings, cq[1]) == (n + 1,)
    struct.pack_into('I', rings, cq[0], n + 1)
    return struct.unpack_from('i', rings, cq[5] + n % 2 * 16 + 8)[0]
write, blocks = os.write if os.environ.get('CONTROL') else by_ring, [os.urandom(4 << 20) for _ in range(10)]
file = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
for block in blocks: assert write(file, block) == len(block)
os.fsync(file); os.close(file)
with open(sys.argv[1], 'rb') as file: print(sum(file.read(len(block)) != block for block in blocks))
P
must timeout 60 python3 "$T/append.py" "$T/local"
[ "$(cat "$T/must.out")" = 0 ] || untried "a local disk does it too"
must timeout 60 python3 "$T/append.py" "$M/recording"
read -r wrong <"$T/must.out"
[ "$wrong" = 0 ] || shows "$wrong of 10 blocks do not read back as they were written"
holds
