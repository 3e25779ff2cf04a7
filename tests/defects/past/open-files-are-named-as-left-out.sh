#!/bin/bash
# Harm: a wrong answer
# Needs: a program that is still writing
# Story: A program has written to an old file and a new one, and keeps both open. Going back names them, and does not claim success.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/past.bash"
init_lone_node
must start_lone_node
cd "$M" || exit 2
must mkdir proj other
must save proj/old good
mark
program writer
must does writer 'for name in "old", "new": os.write(os.open("proj/" + name, os.O_CREAT | os.O_WRONLY), b"bad")'
"$HAWSER" restore proj --at "$before" --yes >"$T/said" 2>&1 && shows "it claims that the folder is as it was"
[ "$(grep -c 'left out proj/\(old\|new\)' "$T/said")" = 2 ] || shows "it says: $(cat "$T/said")"
back other
holds
