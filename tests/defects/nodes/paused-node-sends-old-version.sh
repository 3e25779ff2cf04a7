#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: A server keeps a file open and has sent it with `sendfile`. Its node is paused, and a new version is saved on another node. While the
#   pause lasts, `sendfile` still sends the old one, where a `read` would wait. Breaks docs/promises.md, Reads.
# Cause: the kernel answers from its pages without asking the node, even for a handle that bypasses its cache.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
cat >"$T/story.py" <<'P'
import os, signal, socket, sys, threading
node, here, there = int(sys.argv[1]), *sys.argv[2:]

def save(text):
    with open(f"{there}/survey", "wb") as file:
        file.write(text); file.flush(); os.fsync(file.fileno())

def serve():
    server, client = socket.socketpair()
    os.sendfile(server.fileno(), file, 0, 1000)
    sent.append(client.recv(1000))

old, new, sent = b"draught 4.2 m", b"draught 5.7 m", []
save(old)
file = os.open(f"{here}/survey", os.O_RDONLY)
serve()
os.kill(node, signal.SIGSTOP)
save(new)
server = threading.Thread(target=serve)
server.start(); server.join(1)
os.kill(node, signal.SIGCONT)
server.join()
print(f"after {new} was saved, the client was sent {sent[1]}")
sys.exit(0 if sent[1] == new else 3)
P
node=$(pgrep -f "serve --data $(data bergen-3) ") || untried "the node's process was not found"
timeout --foreground -s KILL 70 python3 "$T/story.py" "$node" "$(mnt bergen-3)" "$(mnt bergen-2)" >"$T/said" 2>&1
case $? in 0) holds ;; 3) shows "$(cat "$T/said")" ;; *) untried "$(cat "$T/said")" ;; esac
