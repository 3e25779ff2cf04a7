#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: As in truncation-on-own-node-reads-as-zeros, but the others copy the drawing with `sendfile`. Breaks P10.
# Cause: that call goes through the kernel's cache whatever a handle's flags say, and the kernel fills a short answer up with zeros.
. "$(dirname "$0")/../lib.sh"

sites skarv
cat >"$T/story.py" <<'P'
import os, sys, time
path, zeros, end = sys.argv[1] + '/hull', sys.argv[2], time.monotonic() + 15
def goes_on(): return time.monotonic() < end and not os.path.exists(zeros)
with open(path, 'wb') as file: file.write(b'x' * 512)
for reader in range(3):
    if os.fork() == 0:
        while goes_on():
            with open(path, 'rb') as file, open(os.memfd_create('copy'), 'rb') as copy:
                os.sendfile(copy.fileno(), file.fileno(), 0, 1 << 20)
                if 0 in os.pread(copy.fileno(), 1 << 20, 0): open(zeros, 'w').close()
        os._exit(0)
while goes_on():
    with open(path, 'r+b', buffering=0) as file:
        file.truncate(0)
        file.write(b'x' * 512)
for reader in range(3): assert os.wait()[1] == 0
P
must timeout 120 python3 "$T/story.py" "$(control && echo "$T" || mnt skarv-1)" "$T/zeros"
[ ! -e "$T/zeros" ] || shows "a copy has zeros"
holds
