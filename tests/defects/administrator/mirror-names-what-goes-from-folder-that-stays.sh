#!/bin/bash
# Story: An old server is mirrored. In Hawser one folder gets a new drawing, and another is renamed. On the old server the first is deleted, and the second emptied.
#   The dry run names each thing that goes from the folder which stays. The pass removes just those, and nothing from the renamed folder.
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
OLD=$T/old
mirror() { "$HAWSER" import "$OLD" --to archive --mirror --data "$D" "$@"; }
must mkdir -p "$OLD/h-204/steel" "$OLD/h-205/steel"
for file in h-20{4,5}/{hull.dwg,steel/frames.dwg}; do must save "$OLD/$file" "$file"; done
must mirror

must save "$M/archive/h-204/new.dwg" "work in Hawser"
must mv "$M/archive/h-205" "$M/archive/terne"
must rm -r "$OLD/h-204" "$OLD"/h-205/*

mirror --dry-run >"$T/forecast" 2>&1
named=$(sed -n 's/: to remove$//p' "$T/forecast" | grep -o 'h-20.*' | sort | xargs)
[ "$named" = "h-204/hull.dwg h-204/steel" ] || shows "the dry run says: $(xargs <"$T/forecast")"
must mirror
left=$(cd "$M/archive" && find . -type f | sort | xargs)
[ "$left" = "./h-204/new.dwg ./terne/hull.dwg ./terne/steel/frames.dwg" ] || shows "the pass leaves $left"
must mirror
must mirror --compare
holds
