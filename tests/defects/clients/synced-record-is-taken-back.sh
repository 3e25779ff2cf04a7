#!/bin/bash
# Harm: wrong answer
# Promise: P8, P9, P53; docs/semantics.md: "Programs that each change only their own records finish the file for one another"
# Needs: plain use keeps the save from other sites. One crash takes it back.
# Story: Two programs share a file of records. One changes its own, and keeps the file open. The other changes its own, and its fsync and close succeed.
#   The first one's node is killed. The file then lacks the confirmed record, which is only in a conflict copy. That happens if the first one's record
#   is the first in the file, and with any record if it is on another node and has been made durable, as it is after 20 s.
#   Before 767a67ac the file kept both. In the control both are on one node, and neither has the first record.
# Cause: crates/fs/src/open/progress.rs, `writes_all`, takes one write at offset 0 for a rewrite of all of the file.
#   crates/tree/src/local/sketch.rs, `after_sync`, has no exception for records at all.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-3) B=$(mnt bergen-2) FIRST=0
FAR=$B
! control || FIRST=2 FAR=$A
program idle; program clerk
must save "$A/top" 0000000000
must save "$A/apart" 0000000000
settle
must does idle "os.pwrite(os.open('$A/top', os.O_RDWR), b'A', $FIRST); os.pwrite(os.open('$A/apart', os.O_RDWR), b'A', 2)"
must within 60 grep -q A "$FAR/apart"
for path in "$A/top" "$FAR/apart"; do
    must does clerk "file = os.open('$path', os.O_RDWR); os.pwrite(file, b'B', 5); os.fsync(file); os.close(file)"
done
# This lock comes free when the site has given the node up.
must save "$A/alive" x
must does idle "import fcntl; fcntl.flock(os.open('$A/alive', os.O_RDONLY), fcntl.LOCK_EX)"
must lab kill bergen-3
must flock -w 60 "$B/alive" true
must lab start bergen-3
settle
[[ $(cat "$B/top" "$B/apart") == *B*B* ]] || shows "$(cd "$B" && grep . top* apart* | xargs -d '\n')"
holds
