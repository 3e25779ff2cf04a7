#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: On a vessel's only node, a program empties a drawing and writes it anew, again and again, while others read it. On a local disk, which is the
#   control, they get a version or an empty file. Here they also get zeros that nobody wrote. Breaks P10.
# Cause: the node has emptied the file while the kernel still has the old size, and the kernel fills a short answer up with zeros.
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
            with open(path, 'rb') as file:
                if 0 in file.read(): open(zeros, 'w').close()
        os._exit(0)
while goes_on():
    with open(path, 'wb', buffering=0) as file: file.write(b'x' * 512)
    with open(path, 'r+b', buffering=0) as file:
        file.truncate(0)
        file.write(b'x' * 512)
for reader in range(3): assert os.wait()[1] == 0
P
must timeout 120 python3 "$T/story.py" "$(control && echo "$T" || mnt skarv-1)" "$T/zeros"
[ ! -e "$T/zeros" ] || shows "a reader got zeros"
holds
