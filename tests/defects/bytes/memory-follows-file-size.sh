#!/bin/bash
# Harm: crash
# Needs: ordinary use
# Story: A survey file of several gigabytes is written, read, and written over. If a node's memory grew with it, a larger one would end the node.
#   It was once suspected to; this held when it was written. `GIGABYTES="1 4 16"` tries other sizes.
# Cause: None was found.
# Remedy: None needed.
. "$(dirname "$0")/../lib.sh"

init_lone_node
must start_lone_node
# No two chunks are alike, but they take little disk.
survey() {
    python3 -c 'import random, sys
rng, filler = random.Random(sys.argv[1]), b"sounding" * 496
for _ in range(int(sys.argv[1]) << 10):
    sys.stdout.buffer.write(b"".join(rng.randbytes(128) + filler for _ in range(256)))' "$1"
}
write() { survey "$1" | dd of="$M/survey" bs=1M iflag=fullblock conv=fsync; }
check() { survey "$1" | cmp - "$M/survey"; }

for gigabytes in ${GIGABYTES:-1 3}; do
    must write "$gigabytes"; must check "$gigabytes"; must write "$gigabytes"
    peak=$(awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$NODE_PID/status")
    echo "$gigabytes GiB: $peak MiB"
    [ "$peak" -le $((${first:=$peak} + 200)) ] || shows "the peak of memory rose from $first to $peak MiB"
done
holds
