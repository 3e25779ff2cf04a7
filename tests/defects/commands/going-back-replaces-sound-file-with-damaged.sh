#!/bin/bash
# Harm: wrong answer
# Promise: promises.md: `restore --at` "names what it leaves out". P30, P86.
# Needs: one fault
# Story: A sector of an old version has gone bad. `restore --at` puts that version in the place of the sound file, and exits 0. The file cannot be read.
# Cause: crates/node/src/restore/to_time.rs, take, trusts `recall`, which asks the index. This is operator/restore-replaces-sound-file-with-damaged-version for the new command.
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
mkdir "$M/proj"; must dd if=/dev/urandom of="$M/proj/hull" bs=1M count=1 conv=fsync
must "$HAWSER" wait --data "$D"; sleep 3; at=$(date -u +%FT%TZ); sleep 1.2
must save "$M/proj/hull" sound
# A node checks the end of its last pack when it starts, so the damage must lie further back.
must dd if=/dev/urandom of="$M/later" bs=1M count=150 conv=fsync; must "$HAWSER" wait --data "$D"
kill "$NODE_PID"; wait "$NODE_PID"
packs=("$D"/content/packs/*.pack)
control || must dd if=/dev/zero of="${packs[0]}" bs=4096 seek=100 count=1 conv=notrunc
beyond_parity "$D"
must start_lone_node
"$HAWSER" restore "$M/proj" --at "$at" --yes; status=$?
timeout 30 cat "$M/proj/hull" >/dev/null || shows "restore exited with $status, and the file that was sound cannot be read"
holds
