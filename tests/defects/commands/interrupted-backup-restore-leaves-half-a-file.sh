#!/bin/bash
# Harm: broken promise
# Promise: backups.md: "No file comes out wrong or in part".
# Needs: one fault
# Story: `backup restore` is ended with SIGTERM. The file that it was writing stays under its own name, cut short, and nothing says which it is.
# Cause: crates/backup/src/extract.rs, Extraction::write, writes under the final name, and removes that only after an error.
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
must dd if=/dev/urandom of="$M/model" bs=1M count=200 conv=fsync
must "$HAWSER" backup create "$T/backups" --data "$D"
beside "$HAWSER" backup restore "$T/backups" --to "$T/out"
if ! control; then
    until [ -s "$T/out/model" ] || [ ! -e /proc/$! ]; do :; done
    kill $!
fi
wait $!
[ ! -e "$T/out/model" ] || cmp "$M/model" "$T/out/model" || shows "a part of the model has its name"
holds
