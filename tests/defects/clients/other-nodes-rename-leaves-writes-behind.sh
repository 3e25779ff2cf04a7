#!/bin/bash
# Harm: a part of a file replaces a whole one. One crash makes that last.
# Promise: P10; docs/semantics.md: "A `rename` first makes the file's staged writes durable. If that fails ... it replaces nothing."
# Needs: plain use, on two nodes of a site
# Story: A program writes a temporary file's header and syncs it, and then writes the body. The file is renamed over a drawing on another node.
#   That succeeds, and there the drawing is the header alone. The writer's node is killed, and the body is gone for good, with no copy of the old drawing.
#   It is the same for any file that was opened again, such as one from `mktemp`. In the control the rename is made on the writer's node.
# Cause: crates/fs/src/names/staged.rs, `bring_bytes_along` asks the neighbours only if `is_being_written_elsewhere`, which needs a hold.
#   Staged writes to a file that was synced, or opened again, make none.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-3) B=$(mnt bergen-2)
must save "$A/hull.dwg" "old drawing"
program editor
must does editor "file = os.open('$A/next', os.O_WRONLY | os.O_CREAT); os.write(file, b'new'); os.fsync(file); os.write(file, b' drawing')"
where=$B
control && where=$A
must mv "$where/next" "$where/hull.dwg"
early=$(cat "$B/hull.dwg")
must lab kill bergen-3
must lab start bergen-3
late=$(cat "$A/hull.dwg")
[[ $early == *drawing && $late == *drawing ]] || shows "after the rename the drawing has '$early', and after the crash '$late'. Files: $(ls -m "$A")"
holds
