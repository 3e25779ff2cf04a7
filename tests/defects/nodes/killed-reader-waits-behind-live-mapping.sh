#!/bin/bash
# Harm: hang
# Needs: three faults
# Story: As in killed-reader-waits-behind-mapping, but only the reader is killed. It is waiting in its `open`. Breaks P35.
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
beside python3 -c "import mmap, os
file = os.open('$M/survey.dat', os.O_RDONLY)
$(control && echo 'os.read(file, 4 << 20)' || echo 'mmap.mmap(file, 0, prot=mmap.PROT_READ)[:]')"
viewer=$!
within 5 has_ended $viewer && untried "the viewer did not wait"
beside cat "$M/survey.dat" >/dev/null 2>&1
reader=$!
within 3 has_ended $reader && untried "the read did not wait"
kill -9 $reader
within 15 has_ended $reader; ended=$?
must lab start bergen-3
[ $ended = 0 ] || shows "the reader is still there 15 s after SIGKILL"
holds
