#!/bin/bash
# Harm: lost data
# Promise: P92 (reclaiming never takes what is shown), P97, P38, and the rule on data that cannot be replaced.
# Needs: several faults (a lost index, and a bucket that lacks an object for a time)
# Story: A node makes its index again while its bucket lacks one object. The administrator puts the object back. The node never reads it again, also not after
#   `verify` and a restart, and its next sweep deletes it: the only copy of a file that the tree shows. In the control the index is not lost, and the file reads again.
# Cause: crates/content/src/packs.rs, `scan`, takes a missing or short object for an empty pack that was read whole. So `catch_up` does not note it as unread,
#   as it does for a bad sector, and a sweep finds nothing alive in it.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
# shellcheck source=tests/defects/public/bucket.bash
. "$(dirname "$0")/../public/bucket.bash"

store survey
object=$(large_objects)
kill "$NODE_PID"; wait "$NODE_PID"
must mv "$object" "$T/held"
control || must rm -r "$D/content/index"
start
must mv "$T/held" "$object"
node verify
restart

store scratch
waste=$(large_objects | tail -n 1)
must node retention 1s --yes
must rm "$M/scratch"
is_swept() { save "$M/log" $RANDOM; within 8 test ! -e "$1"; }
must within 120 is_swept "$waste"
is_swept "$object" && shows "the node has deleted the only copy of the survey from its bucket"
timeout 30 cmp "$T/survey" "$M/survey" || shows "the object is back, and its file cannot be read"
holds
