#!/bin/bash
# Harm: wrong answer
# Promise: P13 (`fcntl` locks exclude each other across a site)
# Needs: a node that is paused for over 10 s, just after a program there has taken SQLite's pending byte
# Story: A program takes SQLite's locks for a commit, up to the pending byte. Its node is paused and given up, and a program on another node locks the
#   whole file. Once the node runs again, the first program asks for the write lock on the shared bytes, and gets it. Its reads and writes then fail,
#   so nothing is lost, but SQLite reports an I/O error where it would have waited. In the control the pause comes after the spare range has ended.
# Cause: `take` in crates/site/src/locks/spare.rs grants a spare range from what the node believes that the table has. It waits for a fresh view, but does not look at it.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
node=$(for pid in $(pgrep -f "serve.*$(data bergen-2)"); do ! is_ours "$pid" || echo "$pid"; done | xargs)
must test -n "$node"
cat >"$T/story.py" <<'END'
import errno, fcntl, multiprocessing, os, signal, struct, sys, time
here, there, is_control, *node = sys.argv[1:]
PENDING, RESERVED, SHARED = (1, 0x40000000), (1, 0x40000001), (510, 0x40000002)
READ, WRITE = fcntl.LOCK_SH | fcntl.LOCK_NB, fcntl.LOCK_EX | fcntl.LOCK_NB
# A spare range may end before the pause, or just after it, so there are several files.
FILES = range(6)
together, paused, granted = multiprocessing.Barrier(len(FILES) + 1), multiprocessing.Event(), multiprocessing.Value("i")
def clerk(n):
    file = os.open(f"{there}/{n}.db", os.O_RDWR)
    for how, span in (READ, PENDING), (READ, SHARED), (fcntl.LOCK_UN, PENDING), (WRITE, RESERVED): fcntl.lockf(file, how, *span)
    together.wait(); fcntl.lockf(file, WRITE, *PENDING); together.wait(); paused.wait()
    try: fcntl.lockf(file, WRITE, *SHARED)
    except OSError as error: assert error.errno in (errno.EAGAIN, errno.ENOLCK, errno.EIO), error
    else:
        with granted.get_lock(): granted.value += 1
def may_read(file):
    asked = struct.pack("hhqqi4x", fcntl.F_RDLCK, 0, SHARED[1], SHARED[0], 0)
    return struct.unpack("hhqqi4x", fcntl.fcntl(file, fcntl.F_GETLK, asked))[0] == fcntl.F_UNLCK
for n in FILES: open(f"{here}/{n}.db", "w").close()
clerks = [multiprocessing.Process(target=clerk, args=[n], daemon=True) for n in FILES]
for it in clerks: it.start()
files = [os.open(f"{here}/{n}.db", os.O_RDWR) for n in FILES]
together.wait(); together.wait()
while is_control and not all(map(may_read, files)): time.sleep(0.1)
for pid in node: os.kill(int(pid), signal.SIGSTOP)
try:
    paused.set()
    for file in files: fcntl.lockf(file, fcntl.LOCK_EX)
finally:
    for pid in node: os.kill(int(pid), signal.SIGCONT)
for it in clerks: it.join(); assert it.exitcode == 0
print(granted.value)
END
# shellcheck disable=SC2086
must timeout 200 python3 "$T/story.py" "$(mnt bergen-1)" "$(mnt bergen-2)" "${CONTROL:-}" $node
[ "$(cat "$T/must.out")" = 0 ] || shows "in $(cat "$T/must.out") of 6 files, programs on two nodes were both given the write lock"
holds
