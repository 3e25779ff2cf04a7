#!/bin/bash
# Harm: half a file replaces a whole one at every site
# Promise: P6, P10; docs/semantics.md: "A `rename` first makes the file's staged writes durable. If that fails ... it replaces nothing."
# Needs: a full disk, and two nodes of a site
# Story: What is left of refused-temporary-takes-vacated-name. A job writes a temporary file. A child's exit has saved the header, and the body is staged
#   when the disks fill. A rename over the drawing succeeds on another node, and the drawing is then the header alone.
#   In the control the rename is made on the writer's node, and is refused.
# Cause: crates/fs/src/names/staged.rs, `bring_bytes_along` drops the neighbours' answers, and goes on if the site has any part of the file.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "bergen"\nnodes = 3\ndisk_mib = 128\n')
A=$(mnt bergen-1) B=$(mnt bergen-2)
must save "$A/hull" "whole drawing"
program job
must does job "file = os.open('$A/next', os.O_WRONLY | os.O_CREAT); os.write(file, b'header'); os.system('true'); os.write(file, os.urandom(20000000))"
for node in 1 2 3; do
    disk=$HAWSER_LAB/nodes/bergen-$node/disk
    must fallocate -l "$(($(df --output=avail -k "$disk" | tail -n 1) - 18000))K" "$disk/fill"
done
where=$B
control && where=$A
mv "$where/next" "$where/hull" || holds "the rename is refused"
size=$(wc -c <"$B/hull")
[ "$size" != 6 ] || shows "the rename succeeded, and the drawing has 6 of 20000006 bytes"
holds "there was room, and the drawing has $size bytes"
