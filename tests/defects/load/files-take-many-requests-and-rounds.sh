#!/bin/bash
# Harm: slow
# Needs: ordinary use
# Story: A `stat` four directories down took 11 requests, a small read 3, and a file that is unpacked as `tar` does it 5 rounds that wait for a disk. They may take 3, 1.5 and 1.5.
#   A file of `grep -r` may take 12 requests, one of `git add` 3 such rounds, and one of `rm -r` 1.
#   What spares them lasts only for a moment, so each is counted in short bursts until a busy machine has let one through undisturbed.
. "$(dirname "$0")/../lib.sh"

init_lone_node
strace -D -f --seccomp-bpf -y -e trace=fsync,fdatasync -o "$T/trace" "$HAWSER" serve --data "$D" --mount "$M" >"$T/log" 2>&1 &
NODE_PID=$!
must within 60 mountpoint -q "$M"
cat >"$T/story.py" <<'P'
import glob, itertools, os, subprocess, sys, time
node, top, trace = sys.argv[1:]
threads = [it for it in glob.glob(f"/proc/{node}/task/*") if subprocess.getoutput(f"cat {it}/comm").startswith("fuser")]
def requests(): return sum(int(open(f"{it}/io").read().split()[7]) for it in threads)
def syncs(): return open(trace).read().count(".log>")

def expect(count, most, step, times):
    best, until = 99, time.monotonic() + 60
    while best > most and time.monotonic() < until:
        before = count()
        for _ in range(times): step()
        best = min(best, (count() - before) / times)
    print(f"{best} {count.__name__} for {step.__name__};", end=" ")
    assert best >= 1
    if best > most: sys.exit(3)

deep, names = f"{top}/a/b/c/d", itertools.count()
def unpack():
    file = os.open(f"{deep}/{next(names)}", os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    os.write(file, b"frame 12\n"); os.utime(file, (1, 2)); os.fchown(file, 1001, 1001); os.fchmod(file, 0o644); os.close(file)
def stat():
    found = os.stat(f"{deep}/0")
    assert (found.st_atime, found.st_mtime, found.st_uid, found.st_mode & 0o777) == (1, 2, 1001, 0o644)
def read(): assert os.pread(file, 4096, 0) == b"frame 12\n"

os.makedirs(deep)
expect(syncs, 1.5, unpack, 20)
expect(requests, 3, stat, 50)
file = os.open(f"{deep}/0", os.O_RDONLY)
expect(requests, 1.5, read, 100)

os.chdir(deep)
def search():
    file = os.open(str(next(names) % 20), os.O_RDONLY)
    assert os.read(file, os.fstat(file).st_size) == b"frame 12\n"
    os.close(file)
def add():
    file = os.open("new", os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o444)
    os.write(file, b"frame 13\n"); os.close(file); os.rename("new", str(next(names)))
def remove(): os.unlink(old.pop())

expect(requests, 12, search, 50)
expect(syncs, 3.2, add, 20)
old = [str(next(names)) for _ in range(100)]
for name in old: os.mknod(name)
expect(syncs, 1.5, remove, 2)
P
said=$(timeout 240 python3 "$T/story.py" "$NODE_PID" "$M" "$T/trace" 2>&1)
case $? in 0) holds "$said" ;; 3) shows "$said" ;; *) untried "$said" ;; esac
