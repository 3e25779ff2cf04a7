#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: What is left of unprivileged-node-misplaces-appends: the node cannot look at the program at all.
#   No record is lost, but those that meet at one offset end in conflict copies, and not in the log. Breaks P3.
# Cause: only `/proc` tells an append by RWF_APPEND from a write at the file's end.
. "$(dirname "$0")/../lib.sh"

# The lab's nodes are root, so they go without that one capability.
printf '#!/bin/sh\nexec setpriv --bounding-set -sys_ptrace "%s" "$@"\n' "$HAWSER" >"$T/hawser"
chmod +x "$T/hawser"
control || HAWSER=$T/hawser
sites bergen:3
must install -m 666 /dev/null "$(mnt bergen-1)/log"
cat >"$T/append.py" <<'P'
import os, sys
import ctypes; ctypes.CDLL(None).prctl(4, 0)  # PR_SET_DUMPABLE: not even its own user may look at it.
files = [os.open(path, os.O_WRONLY) for path in sys.argv[1:]]
for node, file in enumerate(files): os.pwritev(file, [b'node %d\n' % node], 0, os.RWF_APPEND)
for file in files: os.fsync(file)
P
must as 7001 /usr/bin/python3 "$T/append.py" "$(mnt bergen-1)/log" "$(mnt bergen-2)/log" "$(mnt bergen-3)/log"
kept=$(grep node "$(mnt bergen-1)/log" | sort -u | wc -l)
[ "$kept" = 3 ] || shows "of 3 appends that fsync confirmed, $kept are in the log"
holds
