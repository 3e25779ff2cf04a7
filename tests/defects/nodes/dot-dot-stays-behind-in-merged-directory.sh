#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: Bergen makes h-204/final, and a shell stands in it. The vessel meanwhile renames the older h-204/draft to final, and the two merge.
#   Then somebody moves final into h-310, even on the shell's own node. For good, the shell's "../hull.dwg" is h-204's: it reads the wrong
#   drawing, and its save overwrites it.
# Cause: crates/fs/src/fuse/moves.rs, `take_if_misplaced`: merged directories go by the least of their numbers, and an id with another
#   number is neither moved nor given up.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir -p "$B/h-204/draft" "$B/h-310"
must save "$B/h-204/hull.dwg" "the hull of 204"
must save "$B/h-310/hull.dwg" "the hull of 310"
settle
must lab cut skarv
control || must mv "$S/h-204/draft" "$S/h-204/final"
must mkdir "$B/h-204/final"
cd "$B/h-204/final" || untried "no directory"
must lab heal
settle
must mv "$B/h-204/final" "$B/h-310/final"
settle

read=$(cat ../hull.dwg 2>/dev/null)
save ../hull.dwg "a new hull for 310" 2>/dev/null
cd /
other=$(cat "$B/h-204/hull.dwg")
[ "$read" = "the hull of 310" ] && [ "$other" = "the hull of 204" ] ||
    shows "in h-310/final, ../hull.dwg read \"$read\", and after a save to it h-204/hull.dwg holds \"$other\""
holds
