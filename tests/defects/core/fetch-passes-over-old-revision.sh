#!/bin/bash
# Harm: wrong answer
# Promise: P131 (`fetch PATH` returns once all that was incoming there is readable) and P149 (a directory's verdict covers all beneath it).
# Needs: plain use
# Story: Bergen saves rev-b/hull.dwg and removes rev-a/. Aboard, the status of rev-a/hull.dwg says that "a newer version is on its way". `hawser fetch` of it exits 0
#   at once, and fetches nothing, so the crew takes the old drawing for the newest. The status of rev-a/ says that "nothing is known to be on its way".
# Cause: From reading the code. View::frozen leaves out the files that are kept_for_revisions (crates/tree/src/shown/revisions.rs), since "to wait for the revisions is to
#   wait for them". That is so for the whole tree, but not for a path that the revision is not under.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must mkdir "$B/rev-a" "$B/rev-b"
must dd if=/dev/urandom of="$B/rev-a/hull.dwg" bs=50k count=1
settle
must on bergen-1 link skarv --wait "*.dwg"
must dd if=/dev/urandom of="$B/rev-b/hull.dwg" bs=60k count=1
if control; then must cp "$B/rev-b/hull.dwg" "$B/rev-a/hull.dwg"; else must rm -r "$B/rev-a"; fi
is_incoming() { on skarv-1 status --json "$S/rev-a/hull.dwg" | grep -q '"incoming": true'; }
must within 30 is_incoming
folder=$(on skarv-1 status "$S/rev-a")
must on skarv-1 fetch "$S/rev-a/hull.dwg"
! is_incoming 2>/dev/null || shows "fetch exited 0, and the file is still the old one and incoming"
[[ $folder != *"nothing is known to be on its way"* ]] || shows "the folder's status overlooks its incoming file"
holds
