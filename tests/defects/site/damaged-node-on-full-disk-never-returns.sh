#!/bin/bash
# Harm: crash or hang
# Promise: P22 (a node serves again without help after any fault), P30, P34 (deleting frees space). A variant of node-stopped-while-full-never-returns.
# Needs: several faults (a nearly full site, and one bad byte)
# Story: A site's disks are nearly full, and one node's metadata is damaged. It has no room for a neighbour's, since it keeps the damaged rows and
#   the old log. Root deletes most of the files, and the other two get their room back. The third deletes nothing, and stays `catching-up` for ever.
#   Extended attributes stand in for many files here: all it takes is metadata that is larger than the free space.
# Cause: crates/site/src/bytes/stranded.rs, `make_room_to_catch_up`, looks for a neighbour in `nodes()`. With blank rows and its log set aside, the node
#   has no roster, so it finds none and never sweeps.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up <<END
[[site]]
name = "bergen"
nodes = 3
disk_mib = 400
END
A=$(mnt bergen-1)
must mkdir "$A/parts" "$A/scans"; must save "$A/note" hello
must python3 - "$A/parts" <<'P'
import concurrent.futures, os, sys
def one(number):
    open(path := f"{sys.argv[1]}/{number}", "a").close()
    os.setxattr(path, "user.preview", os.urandom(60000))
list(concurrent.futures.ThreadPoolExecutor(8).map(one, range(250)))
P
free_mib() { df -BM --output=avail "$A" | tail -n 1 | tr -dc 0-9; }
has_room() { [ "$(free_mib)" -gt 70 ]; }
left=16; control && left=160
scan=0
while [ "$(free_mib)" -gt $left ]; do
    dd if=/dev/urandom of="$A/scans/$((scan++))" bs=8M count=1 iflag=fullblock conv=fsync status=none 2>"$T/refusal" && continue
    grep -q 'No space left' "$T/refusal" && ! has_room && break
    untried "a save failed with $(free_mib) MiB free: $(cat "$T/refusal")"
done
sleep 2

must lab stop bergen-3
disk=$HAWSER_LAB/nodes/bergen-3/disk
control || must fallocate -l "$(($(df -BM --output=avail "$disk" | tail -n 1 | tr -dc 0-9) - 6))M" "$disk/other"
echo >>"$(data bergen-3)/rows/current"
launch bergen-3
must rm -r "$A/scans"
must within 60 has_room
within 35 on bergen-3 status && [ "$(timeout -s KILL 20 cat "$(mnt bergen-3)/note")" = hello ] && holds "the node serves again"
grep -q 'No space left' "$(log bergen-3)" || untried "the node is slow for another reason"
on bergen-3 node list
shows "the others have $(free_mib) MiB free, and after 35 s the node is still $(on bergen-1 node list | awk '/1\.3:/ { print $3 }')"
