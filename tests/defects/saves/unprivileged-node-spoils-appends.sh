#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: The nodes may not trace their users' programs, as with `serve --user`. A user appends to one log on three nodes with RWF_APPEND, and
#   confirmed records are overwritten. For the same reason an append of 1 MiB or more can be cut in two.
. "$(dirname "$0")/../lib.sh"

# The lab's nodes are root, so they go without that one capability.
printf '#!/bin/sh\nexec setpriv --bounding-set -sys_ptrace "%s" "$@"\n' "$HAWSER" >"$T/hawser"
chmod +x "$T/hawser"
control || HAWSER=$T/hawser
sites bergen:3
must install -m 666 /dev/null "$(mnt bergen-1)/log"
cat >"$T/append.py" <<'P'
import os, sys
import ctypes; os.getenv("IN_SIGHT") or ctypes.CDLL(None).prctl(4, 0)  # PR_SET_DUMPABLE: not even its own user may look at it.
files = [os.open(path, os.O_WRONLY) for path in sys.argv[1:]]
for node, file in enumerate(files): os.pwritev(file, [b'node %d\n' % node], 0, os.RWF_APPEND)
for file in files: os.fsync(file)
P
must as 7001 /usr/bin/python3 "$T/append.py" "$(mnt bergen-1)/log" "$(mnt bergen-2)/log" "$(mnt bergen-3)/log"
kept=$(grep -rh node "$(mnt bergen-1)" | sort -u | wc -l)
[ "$kept" = 3 ] || shows "of 3 appends that fsync confirmed, $kept are left"
holds
