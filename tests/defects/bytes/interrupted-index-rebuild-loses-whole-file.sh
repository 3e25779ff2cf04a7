#!/bin/bash
# Harm: lost data
# Needs: three faults
# Story: A file that has not left the vessel has one bad chunk, and the content index has to be made again. On a real store that takes hours, and the node is
#   stopped meanwhile. The next start drops the whole file, and reclaims its sound chunks. docs/content.md: "A bad chunk costs only its own part of a
#   file, also when ... the index is made again." P30.
# Cause: crates/content/src/recover.rs, `Mended::open`: `Start::Nothing` is chosen only if the directory does not exist. After an interrupted rebuild it
#   does, with no checkpoint, so `catch_up` leaves out the unreadable record and every list above it.
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
head -c 200M /dev/urandom >"$T/survey"
must dd if="$T/survey" of="$M/survey.raw" bs=1M conv=fsync
must "$HAWSER" retention 1s --yes --data "$D"
kill "$NODE_PID"; wait "$NODE_PID"
printf XXXX | dd of="$(ls "$D"/content/packs/*.pack | head -n 1)" bs=1 seek=5000 conv=notrunc status=none
beyond_parity "$D"
rm -r "$D/content/index"

if ! control; then
    "$HAWSER" serve --data "$D" --mount "$M" >>"$T/log" 2>&1 &
    NODE_PID=$!
    while kill -0 "$NODE_PID" && [ ! -e "$D/content/index/keyspaces/1/current" ]; do sleep 0.002; done
    kill_lone_node
fi
must start_lone_node
must within 20 ls "$M/survey.raw"
within 15 sh -c "[ \$(du -sm '$D/content/packs' | cut -f1) -lt 100 ]"
timeout 30 cmp -i 100M "$T/survey" "$M/survey.raw" && holds "all but the bad chunk can be read"
shows "the file's sound half cannot be read, and the packs hold $(du -sm "$D/content/packs" | cut -f1) MiB of its 200"
