#!/bin/bash
# A viewer on one node looks through a model of 256 MiB by a read-only mapping, while a job on another node adds a line to it ten times a second.
# Every other user's save, in any folder and on the other two nodes, then takes 0.4 s instead of 8 ms, and every rename or delete 0.2 s.
# Harm: one ordinary user slows the whole site fifty times, with idle processors. The manual has only the save of that file wait (semantics, Several nodes).
# Cause: `KernelCache::caught_up` (fs/src/fuse/cache.rs) waits for the refreshes of all files, and each call waits for that on each node (`Site::reach`).
#   Dropping the pages of a large mapping that is being read takes longer than LONGEST_WAIT, so each call waits all of that. A directory move beside a busy folder does the same.
# Remedy: a call waits only for the refreshes of the inodes that it has changed.
# CONTROL=1: the job appends to another file.
# shellcheck source=../../../tests/defects/lib.sh
. "$(dirname "$0")/../../../tests/defects/lib.sh"
HERE=$(realpath "$(dirname "$0")")
sites office:3
A=$(mnt office-1) B=$(mnt office-2) C=$(mnt office-3)
must dd if=/dev/urandom of="$A/model" bs=1M count=256 conv=fsync
must mkdir -m 777 "$C/other"
control && TARGET=notes || TARGET=model
beside "$HERE/viewer.py" "$B/model" 60
beside sh -c "while echo line >>'$A/$TARGET'; do sleep 0.1; done"
sleep 1
median=$(python3 -c 'import os, sys, time
os.setgid(7000); os.setuid(7001); times = []
for n in range(21):
    data, began = os.urandom(16384), time.monotonic()
    with open(f"{sys.argv[1]}/other/{n}", "wb", 0) as file: file.write(data); os.fsync(file.fileno())
    times.append(time.monotonic() - began)
    assert open(f"{sys.argv[2]}/other/{n}", "rb").read() == data
print(int(sorted(times)[10] * 1000))' "$C" "$A") || untried "the other user's saves failed"
[ "$median" -lt 150 ] || shows "another user's median save, in another folder on a third node, took $median ms"
holds "the median save took $median ms"
