#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: A server keeps a file open and has sent it with `sendfile`. Its node is killed, and a new version is saved on another node. A `read`
#   through that descriptor fails, but `sendfile` goes on sending the old version. Breaks P8.
# Cause: the kernel keeps the pages of a dead mount.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
must save "$(mnt bergen-2)/survey" "draught 4.2 m"
program server
must does server "file = os.open('$(mnt bergen-3)/survey', os.O_RDONLY); client, server = os.pipe(); os.sendfile(server, file, 0, 100); os.read(client, 100)"
must lab kill bergen-3
must save "$(mnt bergen-2)/survey" "draught 5.7 m"
said=$(does server "os.sendfile(server, file, 0, 100)") && shows "the old version was sent"
holds "$said"
