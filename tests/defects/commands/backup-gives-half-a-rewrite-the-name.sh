#!/bin/bash
# Harm: wrong answer
# Promise: backups.md: a backup has "every save that had returned", and "No file comes out wrong or in part". P52 (half a rewrite never takes the name).
# Needs: plain use
# Story: A program has been rewriting a model for over 30 s, with no fsync or close, when the nightly backup runs. `backup restore` gives the half-written file
#   under the model's name, says nothing, and exits 0. The last saved version does not come out under any name.
# Cause: crates/backup/src/extract.rs, Extraction::make, writes whatever View::stat shows, and that is the unfinished draft which the node makes durable every 30 s.
#   A node that starts on the same rows gives the name back to the whole version.
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
head -c 1M /dev/urandom >"$T/whole"; must cp "$T/whole" "$M/hull.3dm"; must "$HAWSER" wait --data "$D"
program editor
if ! control; then
    must does editor "file = os.open('$M/hull.3dm', os.O_WRONLY | os.O_TRUNC); os.write(file, os.urandom(300_000))"
    sleep 35
fi
"$HAWSER" backup create "$T/backups" --data "$D" || holds "the backup says that it is not whole"
"$HAWSER" backup restore "$T/backups" --to "$T/out"; status=$?
cmp -s "$T/whole" "$T/out/hull.3dm" || shows "restore exited with $status, and hull.3dm has $(stat -c %s "$T/out/hull.3dm") bytes that nobody had saved"
holds
