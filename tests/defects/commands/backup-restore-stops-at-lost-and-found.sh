#!/bin/bash
# Harm: broken promise
# Promise: backups.md, Getting files back: files come out under their whole paths, and whatever cannot be is listed.
# Needs: plain use
# Story: The tree was imported from the top of an old server's disk, so it has a `lost+found`. Its backup is restored onto a newly made file system, which has one too.
#   `backup restore` accepts that as empty, and then ends at the tree's `lost+found` with "File exists". Nothing after that name comes out, or is listed.
# Cause: crates/backup/src/directory.rs, make_empty, lets `lost+found` pass. Extraction::make in extract.rs then fails to make it, and any error but damage ends the run.
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
mkdir -m 700 "$M/lost+found"
for name in {a..z}; do must save "$M/$name.dwg" "$name"; done
must "$HAWSER" backup create "$T/backups" --data "$D"
mkdir "$T/disk"; control || mkdir -m 700 "$T/disk/lost+found"
"$HAWSER" backup restore "$T/backups" --to "$T/disk"
count=$(find "$T/disk" -name '*.dwg' | wc -l)
[ "$count" = 26 ] || shows "$count of 26 files came out of a sound backup"
holds
