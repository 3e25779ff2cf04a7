#!/bin/bash
# Harm: hang
# Needs: ordinary use
# Story: A user gives 600 files large extended attributes while there is room, fills the disk, and then empties or deletes those files. That spends the reserve, and the node
#   stops applying its log: not even root can delete anything. A relative of attributes-wedge-node.
# Cause: every change of a file writes its attributes again, and crates/site/src/bytes/allowance.rs never asks about a delete, or a save that empties a file.
# Remedy: a change of a file with large attributes needs room for them, counting the changes whose drafts have yet to be sealed.
. "$(dirname "$0")/../lib.sh"
must mount -t tmpfs -o size=768m,mode=755 none "$T"
trap 'kill_lone_node; cd /; umount -l "$T"; finish' EXIT
init_lone_node

start_lone_node || untried "the node did not start"
must install -d -o 7001 "$M/home"
as 7001 /usr/bin/python3 - "$M/home" "${CONTROL:-}" <<'PY' &
import contextlib, os, sys
os.chdir(sys.argv[1])
for n in range(600):
    with open(f"{n}", "w") as file: file.write("text")
    for name in ("user.a", "user.b"): os.setxattr(f"{n}", name, os.urandom(10 if sys.argv[2] else 64000))
with contextlib.suppress(OSError):
    for n in range(100):
        with open(f"big{n}", "wb") as file: file.write(os.urandom(16 << 20))
for n in range(600):
    with contextlib.suppress(OSError): os.unlink(f"{n}") if n % 3 else os.truncate(f"{n}", 0)
PY
user=$!
has_stopped() { grep -q "stopped applying" "$T/log"; }
is_over() { has_stopped || ! kill -0 $user; }
within 600 is_over || shows "the user's calls did not return"
has_stopped || wait $user || untried "the user's program failed"
has_stopped || timeout 120 "$HAWSER" wait --data "$D"
has_stopped && shows "the node has stopped applying its log"
timeout -s KILL 60 rm "$M/home/big0" || shows "root cannot delete"
holds
