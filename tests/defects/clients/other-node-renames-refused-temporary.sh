#!/bin/bash
# Harm: half a file replaces a whole one
# Promise: P6, P52
# Needs: a full disk
# Story: A program syncs a temporary file's header, and writes the body. Its node's disk fills. On another node the file is renamed over
#   the drawing, which is then the header alone. In the control there is room.
# Cause: crates/fs/src/names/staged.rs, `bring_bytes_along`, heeded a refusal only from a node that held the file, and the sync had ended that hold.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "bergen"\nnodes = 3\ndisk_mib = 128\n')
B=$(mnt bergen-3) OTHER=$(mnt bergen-2) DISK=$HAWSER_LAB/nodes/bergen-3/disk
must save "$B/hull" "whole drawing"
program editor
must does editor "file = os.open('$B/next', os.O_WRONLY | os.O_CREAT); os.write(file, b'header'); os.fsync(file); os.write(file, os.urandom(3500000))"
fill() { rm -f "$DISK/filler"; fallocate -l $(($(df --output=avail -k "$DISK" | tail -n 1) - 3000))K "$DISK/filler"; }
control || must within 20 fill
beside mv "$OTHER/next" "$OTHER/hull"
moving=$!
is_half() { [ "$(wc -c <"$(mnt bergen-1)/hull")" = 6 ]; }
! within 10 is_half || shows "the drawing has 6 of 3500006 bytes"
rm -f "$DISK/filler"
must within 60 does editor "os.fsync(file)"
wait "$moving" || holds "the rename is refused"
[ "$(wc -c <"$OTHER/hull")" = 3500006 ] || shows "the body has not followed the name"
holds
