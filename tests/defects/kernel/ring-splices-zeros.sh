#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: A user's program splices a drawing through io_uring: by its descriptor, as a registered file, as one whose descriptor is closed, and as one that
#   it has then opened again. The call takes the kernel's pages, and so can send zeros as in sendfile-during-truncation-gives-zeros. Breaks P10.
#   It may be refused. A read through the ring may not.
# Cause: the gate did not know such a call from a read.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
as_service skarv-1
kernel_is_fit || ! grep -q 'accepted risk.*mixed-reads' "$(log skarv-1)" || holds "the node runs only because the lab accepts mixed-reads"
cat >"$T/story.py" <<'P'
import ctypes, errno, os, sys
from ring import Ring, libc
ways = 'plain', 'registered', 'closed', 'reopened'
for way in ways:
    with open(f'{sys.argv[1]}/{way}', 'wb') as file: file.write(b'x' * 512); os.fchmod(file.fileno(), 0o666)
os.setuid(1000)
for way in ways:
    path = f'{sys.argv[1]}/{way}'
    ring, (out, into), source = Ring(), os.pipe(), os.open(path, os.O_RDWR)
    assert ring.read(source, 4096) == b'x' * 512
    if way != 'plain': ring.register(source)
    if way in ('closed', 'reopened'): os.close(source)
    if way == 'reopened': source = os.open(path, os.O_RDWR)
    length = ring.splice(source if way == 'plain' else 0, into, 4096, way != 'plain')
    if length == -errno.EPERM: continue
    assert length == 512, (way, length)
    # The race is rare, so this asks `cachestat` whether the call has used the cache at all.
    counts = (ctypes.c_uint64 * 5)()
    assert libc.syscall(451, os.open(path, os.O_RDWR) if way == 'closed' else source, bytes(16), counts, 0) == 0
    if counts[0]: print(way)
P
must env PYTHONPATH="$(dirname "$0")" timeout 120 python3 -B "$T/story.py" "$(mnt skarv-1)"
[ ! -s "$T/must.out" ] || shows "a splice has taken the kernel's pages: $(xargs <"$T/must.out")"
holds
