#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use; one fault for some turns
# Story: A program keeps looking at a directory, so that its kernel might keep that. Another node renames it, removes it, closes it or adds to it, while the
#   first runs, is paused, or shares one processor with busy loops. Once that call has returned, no look may find the directory as it was. Would break P8.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
cat >"$T/story.py" <<'P'
import itertools, os, signal, subprocess, sys, threading, time
node, here, there = int(sys.argv[1]), *sys.argv[2:]

def look(path):
    try: found = os.stat(path)
    except FileNotFoundError: return None
    return found.st_ino, found.st_mode, found.st_mtime_ns

def replace(path): os.rmdir(path); os.mkdir(path)
changes = {"rename": lambda path: os.rename(path, path + ".old"), "replace": replace,
           "chmod": lambda path: os.chmod(path, 0o700), "add": lambda path: os.mkdir(path + "/new")}
names = itertools.count()

def turn(change, pauses):
    name, seen = f"/{next(names)}", []
    os.mkdir(there + name)
    os.utime(there + name, (1, 1))
    for _ in range(50): look(here + name)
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
case $? in 0) holds ;; 3) shows "$(cat "$T/said")" ;; *) untried "$(cat "$T/said")" ;; esac
