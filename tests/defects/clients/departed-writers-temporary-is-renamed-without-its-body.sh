#!/bin/bash
# Harm: half a file replaces a whole one
# Promise: P6, P52
# Needs: a full disk, and two nodes of a site
# Story: A program syncs a temporary file's header, and writes the body. The disks fill, and it ends without looking at its close.
#   On another node the file is renamed over the drawing, which is then the header alone.
# Cause: accepted writes had no room, and were thrown away when their save was refused.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "bergen"\nnodes = 3\ndisk_mib = 128\n')
B=$(mnt bergen-3) OTHER=$(mnt bergen-2)
must save "$B/hull" "whole drawing"
head -c 3500000 /dev/urandom >"$T/body"
program editor
must does editor "file = os.open('$B/next', os.O_WRONLY | os.O_CREAT); os.write(file, b'header'); os.fsync(file); os.write(file, open('$T/body', 'rb').read())"
fill() { rm -f "$1/filler"; fallocate -l $(($(df --output=avail -k "$1" | tail -n 1) - 3000))K "$1/filler"; }
for node in 1 2 3; do must within 20 fill "$HAWSER_LAB/nodes/bergen-$node/disk"; done
does editor "os.close(file)"
mv "$OTHER/next" "$OTHER/hull" || shows "the rename is refused"
cmp -s <(printf header; cat "$T/body") "$OTHER/hull" || shows "the drawing has $(wc -c <"$OTHER/hull") of 3500006 bytes"
holds
