#!/bin/bash
# Harm: hang
# Needs: three faults
# Story: A block is damaged on two nodes, and the third is down. A read of it rightly waits for that node. But the site has its majority, so no signal
#   ends the wait, and the program cannot even be killed. An `open` of a file that only a silent node has waits in the same way. Breaks P35.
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

beside cat "$M/survey.dat" >/dev/null 2>&1
reader=$!
has_ended() { ! grep -qs '^State:.[^Z]' "/proc/$reader/status"; }
within 5 has_ended && untried "the read did not wait"
kill "$reader"
within 30 has_ended || shows "the reader had not ended 30 s after it was killed"
holds
