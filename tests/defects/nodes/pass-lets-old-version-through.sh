#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: A program reads logs over and over. Whoever opens one then must still be stopped at the gate. And once their node is paused, and another
#   has added a line, `sendfile` and `copy_file_range` through the first descriptor must not miss it. Would break P8.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
cat >"$T/story.py" <<'P'
import fcntl, os, signal, subprocess, sys, threading
node, here, there = int(sys.argv[1]), *sys.argv[2:]

def is_direct(file): return fcntl.fcntl(file, fcntl.F_GETFL) & os.O_DIRECT
def fail(why): print(why); sys.exit(3)
def read_often(file):
    for _ in range(50): os.pread(file, 100, 0)

calls = {"sendfile": lambda file, copy: os.sendfile(copy, file, 6, 100), "copy": lambda file, copy: os.copy_file_range(file, copy, 100, 6)}
for name, call in calls.items():
    with open(f"{there}/{name}", "w") as log: log.write("first\n")
    file, copy, sent = os.open(f"{here}/{name}", os.O_RDONLY), os.open(f"{here}/{name}.copy", os.O_WRONLY | os.O_CREAT), []
    for _ in range(5):
        read_often(file)
        with open(f"{here}/{name}") as second:
            os.sendfile(os.pipe()[1], second.fileno(), 0, 100)
            if not is_direct(second): fail("a new descriptor was not stopped at the gate")
    read_often(file)
    os.kill(node, signal.SIGSTOP)
    with open(f"{there}/{name}", "a") as log: log.write("second\n")
    sender = threading.Thread(target=lambda: sent.append(call(file, copy)))
    sender.start(); sender.join(0.5)
    os.kill(node, signal.SIGCONT)
    sender.join()
    if sent != [7]: fail(f"{name} sent {sent} bytes of the new line")
P
node=$(pgrep -f "serve --data $(data bergen-3) ") || untried "the node's process was not found"
timeout --foreground -s KILL 120 python3 "$T/story.py" "$node" "$(mnt bergen-3)" "$(mnt bergen-2)" >"$T/said" 2>&1
case $? in 0) holds ;; 3) shows "$(cat "$T/said")" ;; *) untried "$(cat "$T/said")" ;; esac
