#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: The nodes run with --user, as in the Debian package. A user appends to one log on three nodes with RWF_APPEND, and confirmed records are
#   missing from it. An append in 300 parts is cut in two by another node's. Breaks P3.
# Cause: such a node may not read its callers' system calls in /proc.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
control || as_service bergen-1 bergen-2 bergen-3
cat >"$T/append.py" <<'P'
import os, sys
way, paths = sys.argv[1], sys.argv[2:]
def record(writer, i): return (b'%d %d ' % (writer, i)).ljust(2999, b'abc'[writer:writer + 1]) + b'\n'
for writer, path in enumerate(paths):
    if os.fork(): continue
    file = os.open(path, os.O_WRONLY | os.O_DSYNC | (os.O_APPEND if way == 'parts' else 0))
    for i in range(20):
        data = record(writer, i)
        if way == 'parts': os.writev(file, [data[at:at + 10] for at in range(0, 3000, 10)])
        else: os.pwritev(file, [data], 0, os.RWF_APPEND)
    os._exit(0)
assert not any(os.wait()[1] for _ in paths)
print(len({record(writer, i) for writer in range(3) for i in range(20)} - set(open(paths[0], 'rb'))))
P
for way in flag parts; do
    must install -m 666 /dev/null "$(mnt bergen-1)/$way"
    must as 7001 timeout 200 /usr/bin/python3 "$T/append.py" $way "$(mnt bergen-1)/$way" "$(mnt bergen-2)/$way" "$(mnt bergen-3)/$way"
    [ "$(cat "$T/must.out")" = 0 ] || shows "$(cat "$T/must.out") of 60 confirmed records are not whole in the log ($way)"
done
holds
