#!/bin/bash
# Harm: hang
# Needs: one fault
# Story: On one node a program reads a file while another keeps locking it, and a neighbour keeps changing it. The node is killed. Its
#   process never ends, the calls on its mount hang, and no new node can start until an administrator has run `umount -f`.
# Cause: crates/fs/src/fuse/cache.rs has the kernel drop the file's pages, which waits for reads that the dead node will never answer.
#   That thread keeps /dev/fuse open, so the kernel does not fail those reads.
# Remedy: have another process abort the connection when the node ends.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
must dd if=/dev/urandom of="$(mnt bergen-1)/model" bs=1M count=32 conv=fsync
keep_doing() {
    beside python3 -c 'import fcntl, mmap, os, sys, time
while True:
    try:
        with open(sys.argv[1], "r+b", buffering=0) as f: exec(sys.argv[2])
    except OSError: time.sleep(0.1)' "$(mnt "$1")/model" "$2"
}
keep_doing bergen-1 'f.write(os.urandom(8))'
keep_doing bergen-2 'pages = mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ)
while True: pages[::65536]'
control || for locker in 1 2 3 4; do keep_doing bergen-2 'fcntl.flock(f, fcntl.LOCK_SH)'; done
# Freezes the node again and again, and leaves it so once one of its threads stays in an uninterruptible wait.
node=$(pgrep -f "serve --data $(data bergen-2) ") || untried "the node's process was not found"
python3 - "$node" <<'P'
import glob, os, signal, sys, time
node, end = int(sys.argv[1]), time.monotonic() + 20
def waits(path):
    try: return ") D " in open(path).read()
    except OSError: return False
def waits_after(seconds):
    time.sleep(seconds)
    return any(map(waits, glob.glob(f"/proc/{node}/task/*/stat")))
while time.monotonic() < end:
    os.kill(node, signal.SIGSTOP)
    if all(map(waits_after, [0.005, 0.05, 0.2, 1])): sys.exit(print("a thread is waiting"))
    os.kill(node, signal.SIGCONT)
    time.sleep(0.02)
P
said=$(lab kill bergen-2 2>&1) || { [[ $said == *"to die"* ]] && shows "SIGKILL did not end the node"; untried "$said"; }
must lab start bergen-2
holds
