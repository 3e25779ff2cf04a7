#!/bin/bash
# Harm: a wrong answer to an auditor
# Needs: a large file on a slow link
# Story: The vessel saves a drawing. The office hears of it at once, and shows the old one until the bytes are there.
#   For that time `.hawser/past` at the office had the new one.
# Cause: a site recorded when an entry came, and not when its version landed.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must save "$B/hull.dwg" "revision A"
settle
must dd if=/dev/urandom of="$S/hull.dwg" bs=1M count=40 conv=fsync
has_heard() { on bergen-1 history "$B/hull.dwg" | grep -q 'at skarv'; }
must within 60 has_heard
sleep 1; THEN=$(date -u +%F_%H.%M.%SZ); sleep 1
grep -q "revision A" "$B/hull.dwg" || holds "the bytes came with the entry"
grep -q "revision A" "$B/.hawser/past/$THEN/hull.dwg" || shows "the office shows revision A, and its past has the vessel's"
settle
grep -q "revision A" "$B/.hawser/past/$THEN/hull.dwg" || shows "the office showed revision A at $THEN, and its past has the vessel's"
holds
