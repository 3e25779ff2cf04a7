#!/bin/bash
# Harm: hang
# Needs: a full disk
# Story: As in deleting-attributes-wedges-node, but root makes the files, fills the disk and deletes. The node stops applying its log.
. "$(dirname "$0")/../lib.sh"
must mount -t tmpfs -o size=768m,mode=755 none "$T"
trap 'kill_lone_node; cd /; umount -l "$T"; finish' EXIT
init_lone_node

start_lone_node || untried "the node did not start"
must mkdir "$M/home"
/usr/bin/python3 - "$M/home" "${CONTROL:-}" <<'PY' &
import contextlib, os, sys, time
os.chdir(sys.argv[1])
for n in range(600):
    with open(f"{n}", "w") as file: file.write("text")
    for name in ("user.a", "user.b"): os.setxattr(f"{n}", name, os.urandom(10 if sys.argv[2] else 64000))
with contextlib.suppress(OSError):
    for n in range(100):
        with open(f"big{n}", "wb") as file: file.write(os.urandom(16 << 20))
end = time.monotonic() + 75
for n in range(600):
    if time.monotonic() > end: break
    with contextlib.suppress(OSError): os.unlink(f"{n}")
PY
user=$!
has_stopped() { grep -q "stopped applying" "$T/log"; }
is_over() { has_stopped || ! kill -0 $user; }
within 300 is_over || shows "root's calls did not return"
has_stopped || wait $user || untried "root's program failed"
has_stopped || timeout 60 "$HAWSER" wait --data "$D"
has_stopped && shows "the node has stopped applying its log"
timeout -s KILL 60 rm "$M/home/big0" || shows "root cannot delete"
holds
