#!/bin/bash
# Harm: a wrong answer to an auditor
# Needs: a large file on a slow link
# Story: The vessel saves a drawing, and deletes it while the bytes are on their way. The office showed the old one until the delete.
#   For that time `.hawser/past` at the office afterwards has the new one, which cannot be read.
# Cause: crates/past/src/then/mod.rs takes a deleted version with no record of its landing for one that came with its bytes.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must save "$B/hull.dwg" "revision A"
settle
must dd if=/dev/urandom of="$S/hull.dwg" bs=1M count=100 conv=fsync
has_heard() { on bergen-1 history "$B/hull.dwg" | grep -q 'at skarv'; }
must within 60 has_heard
sleep 1; THEN=$(date -u +%F_%H.%M.%SZ); sleep 1
grep -q "revision A" "$B/hull.dwg" || holds "the bytes came with the entry"
must rm "$S/hull.dwg"
settle
size=$(stat -c %s "$B/.hawser/past/$THEN/hull.dwg")
[ "$size" = 11 ] || shows "the office showed revision A at $THEN, and its past has $size bytes"
holds
