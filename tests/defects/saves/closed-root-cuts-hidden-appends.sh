#!/bin/bash
# Harm: wrong answer
# Needs: nodes that may not trace programs, and whose user may not enter the tree's root
# Story: What is left of unprivileged-node-cuts-appends. Three nodes append records of 2 MiB with O_APPEND and O_DSYNC, and those are cut in two. Breaks P3.
#   The journal lists it as a cost, but docs/semantics.md promises whole appends there, and it is no known issue. In the control the root is open.
# Cause: `probe_inode_lock` (crates/fs/src/fuse/cache.rs) fails with EACCES, and `turn_to_save` takes that for the end of the call.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
printf '#!/bin/sh\nexec setpriv --bounding-set -sys_ptrace "%s" "$@"\n' "$HAWSER" >"$T/hawser"
chmod +x "$T/hawser"
for node in bergen-{1,2,3}; do
    must lab stop $node
    must chown -R nobody "$(data $node)"
    beside "$HAWSER" lab exec $node "$T/hawser" serve --user nobody --data "$(data $node)" --mount "$(mnt $node)" >>"$(log $node)" 2>&1
    must within 60 mountpoint -q "$(mnt $node)"
    must within 60 ls "$(mnt $node)"
done
must chown 0:7000 "$(mnt bergen-1)"
must chmod "$(control && echo 775 || echo 770)" "$(mnt bergen-1)"
must as 7001 timeout 60 /usr/bin/python3 -c 'import os, sys
import ctypes; ctypes.CDLL(None).prctl(4, 0)  # PR_SET_DUMPABLE: not even its own user may look at it.
paths = sys.argv[1:]
def record(writer, i): return (b"%d %d " % (writer, i)).ljust((2 << 20) - 1, b"x") + b"\n"
open(paths[0], "w").close()
for writer, path in enumerate(paths):
    if not os.fork():
        file = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_DSYNC)
        for i in range(4): assert os.write(file, record(writer, i)) == 2 << 20
        os.close(file); os._exit(0)
assert not any([os.wait()[1] for _ in paths])
lines = set(open(paths[0], "rb"))
print(sum(record(writer, i) not in lines for writer in range(3) for i in range(4)))' "$HAWSER_LAB"/mnt/bergen-{1,2,3}/log
read -r torn <"$T/must.out"
[ "$torn" = 0 ] || shows "$torn of 12 records are not whole"
holds
