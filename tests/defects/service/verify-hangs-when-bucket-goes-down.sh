#!/bin/bash
# Harm: hang
# Promise: P135 (while a bucket is down, `verify` fails).
# Needs: `--bucket`, and its outage
# Story: The bucket goes down while the node is idle, and the nightly `hawser verify` is the first to need it. The node raises `bucket-down`, but the
#   command neither fails nor returns. In the control a read meets the outage first, and `verify` then fails at once.
# Cause: crates/site/src/bytes/scrub.rs looks at the bucket's state only between steps. A step's reads wait for the bucket without limit, and
#   STEP_DEADLINE covers only other nodes' steps.
# Remedy: End the step once the bucket is known to be down.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../public/bucket.bash"

store model
store other
must node verify
must kill -9 "${STARTED[0]}"
if control; then
    beside cat "$M/other" >/dev/null 2>&1
    must within 40 has_alarm bucket-down
fi
timeout 60 "$HAWSER" verify --data "$D" >/dev/null 2>&1
case $? in
0) shows "verify exits 0 while the bucket is down" ;;
124) shows "verify has not returned in 60 s$(has_alarm bucket-down && echo ', though bucket-down is raised')" ;;
esac
holds
