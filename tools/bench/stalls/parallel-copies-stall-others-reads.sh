#!/bin/bash
# One user writes 32 files of 32 MiB at once. Another user's reads of a small file on that node, which need no round and no disk, stand still for up to a second.
# Cause: `Calls::run` (fs/src/fuse/calls.rs) polls a write on the thread that took the request. Once the node's 256 MiB of staging are used up, `Stage::write`
#   (fs/src/open/stage/mod.rs) blocks that thread in `Stream::take` or `move_to_store`. The mount has one such thread for each processor, 16 at most.
# Remedy: let a write that must wait for memory do so off the request threads, in turn by user.
# CONTROL=1: the copies are made on another node, with the same processors and disk.
# shellcheck source=../../../tests/defects/lib.sh
. "$(dirname "$0")/../../../tests/defects/lib.sh"
HERE=$(realpath "$(dirname "$0")")
sites office:3
A=$(mnt office-1) B=$(mnt office-2)
must save "$A/small" drawing
control && THROUGH=$B || THROUGH=$A
beside sh -c "for n in 1 2; do '$HERE/jobs.py' '$THROUGH'/copies-\$n --jobs 32 --folders 32 --bytes 33554432 --seconds 0.5 || exit 1; done >'$T/copies.out' 2>&1"
COPIES=$!
longest=$(python3 -c 'import os, sys, time
os.setgid(7000); os.setuid(7001); longest = 0
while open(f"/proc/{sys.argv[2]}/stat").read().split()[2] != "Z" if os.path.exists(f"/proc/{sys.argv[2]}") else False:
    began = time.monotonic(); assert open(sys.argv[1]).read() == "drawing\n"; longest = max(longest, time.monotonic() - began); time.sleep(0.02)
print(int(longest * 1000))' "$A/small" $COPIES) || untried "the read failed"
wait $COPIES || shows "a copy was wrong: $(cat "$T/copies.out")"
[ "$longest" -lt 300 ] || shows "another user's read of 8 bytes took $longest ms"
holds "the longest read took $longest ms"
