#!/bin/bash
# Harm: wrong answer
# Needs: a cut link, twice
# Story: Two sites make the same file, each with a note of its own, and the two merge. Then one site removes a note while the other adds a third.
#   The note that was removed is back. On a file that has not merged, which is the control, it stays removed. Breaks P20.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
note() { must python3 -c 'import os, sys; os.setxattr(sys.argv[1], "user." + sys.argv[2], b"x")' "$@"; }
must lab settle
control || must lab cut skarv
must save "$B/hull" lines
control && settle || must save "$S/hull" lines
note "$B/hull" office
note "$S/hull" vessel
must lab heal
settle
must lab cut skarv
must python3 -c 'import os, sys; [os.removexattr(sys.argv[1], "user." + it) for it in ("office", "vessel")]' "$B/hull"
note "$S/hull" late
must lab heal
settle
left=$(python3 -c 'import os, sys; print(*[it for it in os.listxattr(sys.argv[1]) if "hawser" not in it])' "$B/hull")
[ "$left" = user.late ] || shows "the file has $left"
holds
