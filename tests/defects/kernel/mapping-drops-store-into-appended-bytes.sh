#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: One node appends jobs to a queue. On another, a worker reads each job as soon as it is there, and clears its flag through
#   a mapping, in which it also keeps a counter. Some flags are set again, although `msync` has confirmed them. Breaks P1.
# Cause: a `read` showed the new bytes before the kernel had the new size, and it writes a page back only as far as that.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
cat >"$T/story.py" <<'P'
import ctypes, mmap, os, sys
JOBS, libc = 100, ctypes.CDLL(None)
libc.mmap.restype = ctypes.POINTER(ctypes.c_ubyte)
here, there = sys.argv[1:]
with open(here, 'wb') as file: file.write(b'counter\n')
cleared, says = os.pipe()
if os.fork() == 0:
    file = os.open(there, os.O_WRONLY | os.O_APPEND)
    for job in range(JOBS): os.write(file, b'\1 a job\n'); os.fsync(file); os.read(cleared, 1)
    os._exit(0)
file = os.open(here, os.O_RDWR)
page = libc.mmap(None, 4096, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file, 0)
for job in range(1, JOBS + 1):
    page[0] = job
    while not os.pread(file, 8, 8 * job): pass
    page[8 * job] = 0
    assert libc.msync(page, 4096, 4) == 0  # MS_SYNC
    os.write(says, b'.')
assert os.wait()[1] == 0
os.fsync(file)
with open(there, 'rb') as file: saved = file.read()
print(sum(saved[8 * job:][:8] != b'\0 a job\n' for job in range(1, JOBS + 1)))
P
must timeout 300 python3 "$T/story.py" "$(mnt bergen-1)/queue" "$(mnt bergen-2)/queue"
[ "$(cat "$T/must.out")" = 0 ] || shows "$(cat "$T/must.out") of 100 jobs are not as their worker left them"
holds
