#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: Servers keep files open and have sent them. Their node is cut off, and another node changes those files: it rewrites one, shortens one,
#   and appends to one that was sent to its end. `sendfile`, `splice` and `copy_file_range` miss that. Breaks P8.
# Cause: as in paused-node-sends-old-version. At the end of a file the kernel needs no page, and goes by its own idea of the size.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
cat >"$T/story.py" <<'P'
import os, subprocess, sys, threading
hawser, here, there = sys.argv[1:]

# A child that was started later would close the files, and wait for their node.
shell = subprocess.Popen(["sh"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
def lab(*words):
    print(f"'{hawser}' lab", *words, ">/dev/null; echo $?", file=shell.stdin, flush=True)
    assert shell.stdout.readline() == "0\n"

def save(name, text):
    with open(f"{there}/{name}", "wb") as file:
        file.write(text); file.flush(); os.fsync(file.fileno())

def send(how, file, offset):
    if how == "copy_file_range":
        copy = copies[file]
        return os.pread(copy, os.copy_file_range(file, copy, 1000, offset, 0), 0)
    client, server = os.pipe()
    os.sendfile(server, file, offset, 1000) if how == "sendfile" else os.splice(file, server, 1000, offset)
    os.close(server)
    return os.read(client, 1000)

old = b"draught 4.2 m"
changes = {"rewritten": (b"draught 5.7 m", 0), "shortened": (b"none", 0), "appended": (old + b", aft", len(old))}
cases = [(how, change) for how in ("sendfile", "splice", "copy_file_range") for change in changes]
cases.remove(("copy_file_range", "appended"))  # That is cut-off-node-copies-to-old-end.
files, copies, sent = {}, {}, {}
for how, change in cases:
    save(f"{how}-{change}", old)
    file = files[how, change] = os.open(f"{here}/{how}-{change}", os.O_RDONLY)
    copies[file] = os.open(f"{here}/copy-{how}-{change}", os.O_RDWR | os.O_CREAT)
    assert send(how, file, 0) == old

for neighbour in ("bergen-1", "bergen-2"): lab("cut", "bergen-3", neighbour)
for how, change in cases: save(f"{how}-{change}", changes[change][0])
def serve(how, change): sent[how, change] = send(how, files[how, change], changes[change][1])
servers = [threading.Thread(target=serve, args=case) for case in cases]
for server in servers: server.start()
servers[0].join(1)
lab("heal")
for server in servers: server.join()
wrong = {case: sent[case] for case in cases if sent[case] != changes[case[1]][0][changes[case[1]][1]:]}
print(f"these missed the save: {wrong}")
sys.exit(3 if wrong else 0)
P
timeout --foreground -s KILL 200 python3 "$T/story.py" "$HAWSER" "$(mnt bergen-3)" "$(mnt bergen-2)" >"$T/said" 2>&1
case $? in 0) holds ;; 3) shows "$(cat "$T/said")" ;; *) untried "$(cat "$T/said")" ;; esac
