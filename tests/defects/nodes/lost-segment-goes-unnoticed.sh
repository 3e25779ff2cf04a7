#!/bin/bash
# Harm: lost data
# Needs: two faults
# Story: A site's only node loses power, and the check of its disk afterwards drops the last file of the site log. The node starts without a word,
#   and its last confirmed saves are missing or cannot be read, although the mirror of the log has them.
# Cause: the mirror mended only the segments that were there.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "skarv"\ndisk_mib = 256\n')
M=$(mnt skarv-1)
last_segment() { ls "$(data skarv-1)"/log/*.log | tail -n 1; }
first=$(last_segment) n=0
until [ "$(last_segment)" != "$first" ]; do must dd if=/dev/urandom of="$M/sheet-$((n += 1))" bs=30000 count=1 conv=fsync; done
for n in $(seq 10); do must save "$M/survey-$n" "sounding $n"; done
must lab power-loss skarv
control || must rm "$(last_segment)"
LAB_S=60 must lab start skarv
[ "$(cat "$M"/survey-* | grep -c sounding)" = 10 ] || shows "the node serves without its last confirmed saves"
holds
