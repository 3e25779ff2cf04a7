#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: A server keeps a file open and sends it with `sendfile`, while another program on its node keeps saving one part of it. Another node
#   saves another part. Now and then the next `sendfile` still has the old bytes there. Breaks docs/promises.md, Reads. It does not show every time.
# Cause: not traced.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
cat >"$T/story.py" <<'P'
import os, sys, threading, time
here, there = sys.argv[1:]
with open(there, "wb") as file: file.write(bytes(8192))
served, theirs, ours = os.open(here, os.O_RDONLY), os.open(there, os.O_WRONLY), os.open(here, os.O_WRONLY)
(client, server), until, saves, old = os.pipe(), time.time() + 20, 0, 0

def serve():
    os.sendfile(server, served, 0, 8192)
    return os.read(client, 8192)

def keep_saving():
    while not old and time.time() < until:
        os.pwrite(ours, os.urandom(4), 8000); os.fsync(ours)

threading.Thread(target=keep_saving).start()
while not old and time.time() < until:
    saves += 1
    serve(); os.pwrite(theirs, b"%08d" % saves, 0); os.fsync(theirs)
    old += serve()[:8] != b"%08d" % saves
print(f"{old} of {saves} saves were missed")
sys.exit(3 if old else 0)
P
said=$(timeout 100 python3 "$T/story.py" "$(mnt bergen-2)/table" "$(mnt bergen-1)/table" 2>&1)
case $? in 0) holds "$said" ;; 3) shows "$said" ;; *) untried "$said" ;; esac
