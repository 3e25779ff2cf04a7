#!/bin/bash
# Harm: hang
# Needs: ordinary use
# Story: A user fills a small disk, and then locks 2,000 ranges of one file after another, which is within the limit. That spends the reserve, and the node stops
#   applying its log: not even root can delete anything. A relative of attributes-wedge-node.
# Cause: each change of a lock writes all of its file's ranges again, to the site log and the rows, and nothing asks for room.
# Remedy: on a full disk, changes among many ranges come out of the user's allowance.
. "$(dirname "$0")/../lib.sh"
must mount -t tmpfs -o size=768m,mode=755 none "$T"
trap 'kill_lone_node; cd /; umount -l "$T"; finish' EXIT
init_lone_node

start_lone_node || untried "the node did not start"
must install -d -o 7001 "$M/home"
as 7001 /usr/bin/python3 - "$M/home" "${CONTROL:-}" <<'PY' &
import contextlib, fcntl, os, sys
os.chdir(sys.argv[1])
os.mknod("table")
with contextlib.suppress(OSError):
    for n in range(100):
        with open(f"big{n}", "wb") as file: file.write(os.urandom(16 << 20))
for _ in range(6):
    with contextlib.suppress(OSError), open("table", "r+") as file:
        for n in range(10 if sys.argv[2] else 2000): fcntl.lockf(file, fcntl.LOCK_EX, 1, n * 200_003)
PY
user=$!
has_stopped() { grep -q "stopped applying" "$T/log"; }
is_over() { has_stopped || ! kill -0 $user; }
within 600 is_over || shows "the user's calls did not return"
has_stopped && shows "the node has stopped applying its log"
wait $user || untried "the user's program failed"
timeout -s KILL 60 flock "$M/home/table" rm "$M/home/big0" || shows "root cannot lock and delete"
holds
