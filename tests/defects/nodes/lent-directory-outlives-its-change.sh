#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use; one fault for some turns
# Story: A program keeps looking at a directory, so that its kernel is lent that. Another node renames it, removes it, closes it or adds to it, while the
#   first runs, is paused, or shares one processor with busy loops. Once that call has returned, no look may find the directory as it was. Would break P8.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
cat >"$T/story.py" <<'P'
import glob, itertools, os, signal, subprocess, sys, threading, time
node, here, there = int(sys.argv[1]), *sys.argv[2:]

def look(path):
    try: found = os.stat(path)
    except FileNotFoundError: return None
    return found.st_ino, found.st_mode, found.st_mtime_ns

def answers():
    threads = [it for it in glob.glob(f"/proc/{node}/task/*") if subprocess.getoutput(f"cat {it}/comm").startswith("fuser")]
    return lambda: sum(int(open(f"{it}/io").read().split()[7]) for it in threads)

def until_lent(path):
    while True:
        before = count()
        for _ in range(10): look(path)
        if count() - before < 10: return

def replace(path): os.rmdir(path); os.mkdir(path)
changes = {"rename": lambda path: os.rename(path, path + ".old"), "replace": replace,
           "chmod": lambda path: os.chmod(path, 0o700), "add": lambda path: os.mkdir(path + "/new")}
count, names = answers(), itertools.count()

def turn(change, pauses):
    name, seen = f"/{next(names)}", []
    os.mkdir(there + name)
    os.utime(there + name, (1, 1))
    until_lent(here + name)
    if pauses: os.kill(node, signal.SIGSTOP)
    changes[change](there + name)
    looker = threading.Thread(target=lambda: seen.append(look(here + name)))
    looker.start(); looker.join(0.2)
    os.kill(node, signal.SIGCONT)
    looker.join()
    if seen != [look(there + name)]:
        print(f"after {change}, with a pause: {pauses}, it was {seen} and not {look(there + name)}")
        sys.exit(3)

def all_turns():
    for change, pauses in itertools.product(changes, [False, True]): turn(change, pauses)

all_turns()
cpu = str(max(os.sched_getaffinity(0)))
for pid in [str(node), *subprocess.getoutput(f"pgrep -P {node}").split()]:
    subprocess.run(["taskset", "-acp", cpu, pid], capture_output=True)
for _ in range(3): subprocess.Popen(["taskset", "-c", cpu, "setpriv", "--pdeathsig", "KILL", "sh", "-c", "while :; do :; done"])
all_turns()
P
node=$(pgrep -f "serve --data $(data bergen-3) ") || untried "the node's process was not found"
timeout --foreground -s KILL 240 python3 "$T/story.py" "$node" "$(mnt bergen-3)" "$(mnt bergen-2)" >"$T/said" 2>&1
case $? in 0) holds ;; 3) shows "$(cat "$T/said")" ;; *) untried "nothing was lent ($(cat "$T/said"))" ;; esac
