#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: As in appends-torn, on nodes that may not trace the programs. A record that the kernel sends in several requests is saved in two pieces, with
#   another node's record in between: by O_DSYNC, or when another thread or the end of another open has the file saved. Breaks P3.
. "$(dirname "$0")/../lib.sh"

# The lab's nodes are root, so they go without that one capability.
printf '#!/bin/sh\nexec setpriv --bounding-set -sys_ptrace "%s" "$@"\n' "$HAWSER" >"$T/hawser"
chmod +x "$T/hawser"
control || HAWSER=$T/hawser
sites bergen:3
must chmod 777 "$(mnt bergen-1)"
cat >"$T/append.py" <<'P'
import mmap, os, sys, threading
import ctypes; os.getenv("IN_SIGHT") or ctypes.CDLL(None).prctl(4, 0)  # PR_SET_DUMPABLE: not even its own user may look at it.
way, saver, paths = sys.argv[1], sys.argv[2], sys.argv[3:]
# The first fills its last request, and the second has one part too many for three.
size, count = {'write': (2 << 20, 4), 'writev': (7690, 15)}[way]
def record(writer, i): return (b'%d %d ' % (writer, i)).ljust(size - 1, b'abc'[writer:writer + 1]) + b'\n'
def append(writer, path):
    f, aligned, done = os.open(path, os.O_WRONLY | os.O_APPEND | (os.O_DSYNC if saver == 'dsync' else 0)), mmap.mmap(-1, size), threading.Event()
    def save():
        while saver != 'dsync' and not done.wait(0.001): os.fsync(f) if saver == 'fsync' else os.close(os.dup(f))
    other = threading.Thread(target=save)
    other.start()
    for i in range(count):
        aligned[:] = data = record(writer, i)
        assert size == (os.write(f, aligned) if way == 'write' else os.writev(f, [data[at:at + 10] for at in range(0, size, 10)]))
    done.set(); other.join(); os.close(f)
open(paths[0], 'w').close()
for writer, path in enumerate(paths):
    if not os.fork(): append(writer, path); os._exit(0)
assert not any([os.wait()[1] for _ in paths])
lines = set(open(paths[0], 'rb'))
print(sum(record(writer, i) not in lines for writer in range(len(paths)) for i in range(count)))
P
for way in write writev; do
    for saver in dsync close fsync; do
        must as 7001 timeout 120 /usr/bin/python3 "$T/append.py" $way $saver "$HAWSER_LAB"/mnt/bergen-{1,2,3}/$way-$saver
        read -r torn <"$T/must.out"
        [ "$torn" = 0 ] || cut+=" $torn by $way and $saver,"
    done
done
[ -z "${cut:-}" ] || shows "records are not whole:${cut%,}"
holds
