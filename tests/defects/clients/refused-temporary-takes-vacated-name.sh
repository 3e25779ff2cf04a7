#!/bin/bash
# Harm: half a file replaces a whole one at every site
# Promise: P6, P10; docs/semantics.md: "A `rename` first makes the file's staged writes durable. If that fails ... it replaces nothing."
# Needs: a full disk
# Story: A program writes a temporary file's header and closes it, then opens it again and writes the body. The disk fills. It removes the drawing and
#   renames the temporary file to that name, which succeeds though the body cannot be saved. The drawing is then the header alone.
#   The writes were accepted, so the rename and the close must succeed, with all the bytes. In the control it writes both parts through one open.
# Cause: crates/fs/src/names/staged.rs, `bring_bytes_along`: any file with a saved part passes for a log that is being rotated.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "bergen"\ndisk_mib = 128\n')
B=$(mnt bergen-1)
must save "$B/hull" "whole drawing"
must dd if=/dev/urandom of="$B/fill" bs=1M count=30 conv=fsync
program editor
must does editor "file = os.open('$B/next', os.O_WRONLY | os.O_CREAT); os.write(file, b'header')"
control || must does editor "os.close(file); file = os.open('$B/next', os.O_WRONLY)"
# The gap of one byte has the node finish storing what it stores ahead.
must does editor "os.pwrite(file, os.urandom(16499999), 6); os.pwrite(file, os.urandom(3500000), 16500006)"
# Unlike files in the tree, this leaves nothing that reclaiming could give back.
DISK=$HAWSER_LAB/nodes/bergen-1/disk
fill() { rm -f "$DISK/filler"; fallocate -l $(($(df --output=avail -k "$DISK" | tail -n 1) - 3000))K "$DISK/filler"; }
must within 20 fill
must does editor "os.unlink('$B/hull')
try: os.rename('$B/next', '$B/hull'); refusal = None
except OSError as error: refusal = error.errno"
does editor "assert not refusal, refusal" || shows "the rename is refused"
does editor "os.close(file)" || shows "the close is refused"
[ "$(wc -c <"$B/hull")" = 20000006 ] || shows "the rename succeeded, and the drawing has $(wc -c <"$B/hull") of 20000006 bytes"
! save "$B/probe" probe 2>/dev/null || untried "the disk was not full"
holds
