#!/bin/bash
# Harm: hang
# Needs: three faults
# Story: A block is damaged on two nodes, and the third is down. A viewer has mapped the file, and rightly waits for that node. A program that
#   had the file open before then writes over that part, and is killed. It stays for as long as the viewer does. Breaks P35.
# Cause: the kernel waits for the viewer's locked pages before it tells the node of the write, and no signal ends that wait.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
M=$(mnt bergen-1)
must dd if=/dev/urandom of="$(mnt bergen-3)/survey.dat" bs=1M count=4 conv=fsync
has_it() { [ "$(cat "$(data "$1")"/content/packs/*.pack | wc -c)" -gt $((4 << 20)) ]; }
for node in bergen-{1,2,3}; do must within 60 has_it $node; done
must lab kill bergen-3
for node in bergen-{1,2}; do
    for pack in "$(data $node)"/content/packs/*.pack; do
        [ "$(stat -c %s "$pack")" -lt 900000 ] || must dd if=/dev/urandom of="$pack" bs=100000 seek=2 count=6 conv=notrunc
    done
done
must within 60 test -s "$M/survey.dat"

has_ended() { ! grep -qs '^State:.[^Z]' "/proc/$1/status"; }
beside python3 -c "import os, time
file = os.open('$M/survey.dat', os.O_WRONLY)
open('$T/opened', 'w')
while not os.path.exists('$T/go'): time.sleep(0.1)
os.write(file, bytes(1 << 20))"
writer=$!
must within 30 test -e "$T/opened"
beside python3 -c "import mmap, os
file = os.open('$M/survey.dat', os.O_RDONLY)
$(control && echo 'os.read(file, 4 << 20)' || echo 'mmap.mmap(file, 0, prot=mmap.PROT_READ)[:]')"
viewer=$!
within 5 has_ended $viewer && untried "the viewer did not wait"
touch "$T/go"
within 3 has_ended $writer && holds "the write did not wait"
kill -9 $writer
within 10 has_ended $writer; ended=$?
must lab start bergen-3
[ $ended = 0 ] || shows "the writer is still there 10 s after SIGKILL"
holds
