#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: Programs on three nodes map one file, and each stores records at offsets of its own, with `msync` after each. Most records go back to zeros.
# Cause: the kernel writes back whole pages, with the old bytes between a program's own.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
cat >"$T/story.py" <<'P'
import mmap, os, sys
paths, record = sys.argv[1:], lambda n: b'%015d\n' % n
with open(paths[0], 'wb') as file: file.write(bytes(4096))
for first, path in enumerate(paths):
    if os.fork(): continue
    pages = mmap.mmap(os.open(path, os.O_RDWR), 0)
    for n in range(first, 60, 3): pages[n * 16:n * 16 + 16] = record(n); pages.flush()
    os._exit(0)
if any([os.wait()[1] for _ in paths]): sys.exit('a writer failed')
now = open(paths[0], 'rb').read()
print(sum(now[n * 16:n * 16 + 16] != record(n) for n in range(60)))
P
must timeout 200 python3 "$T/story.py" "$(mnt bergen-1)/table" "$(mnt bergen-2)/table" "$(mnt bergen-3)/table"
lost=$(cat "$T/must.out")
[ "$lost" = 0 ] || shows "$lost of 60 records that msync confirmed are gone"
holds
