#!/bin/bash
# Harm: wrong answer
# Promise: P20 (what was deleted stays gone) and P69 (equal deletes make no conflict).
# Needs: plain use
# Story: Bergen saves rev-b/hull.dwg and removes rev-a/. The vessel keeps showing rev-a/hull.dwg until the new bytes come, and somebody aboard deletes it too.
#   The empty rev-a/ is now back at every site for good, with a `directory-kept` conflict. The same two deletes across a cut leave nothing, as the control shows.
# Cause: Not traced. rev-a/ is shown only for the file that crates/tree/src/shown/revisions.rs keeps, and a call that takes the last name out of a removed directory
#   seems to revive that, whether or not it only_awaits_revisions.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must mkdir "$B/rev-a" "$B/rev-b"
must dd if=/dev/urandom of="$B/rev-a/hull.dwg" bs=50k count=1
settle
must on bergen-1 link skarv --wait "*.dwg"
must dd if=/dev/urandom of="$B/rev-b/hull.dwg" bs=60k count=1
! control || must lab cut skarv
must rm -r "$B/rev-a"
must mkdir "$B/end"
control || must within 30 test -d "$S/end"
must rm "$S/rev-a/hull.dwg"
must on skarv-1 wait --readable --site skarv
must lab heal
must on bergen-1 link skarv --wait none
settle
[ ! -e "$B/rev-a" ] || shows "the removed folder is back at Bergen: $(on bergen-1 conflicts | sed -n 1p)"
holds
