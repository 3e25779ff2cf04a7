#!/bin/bash
# Story: An old server is mirrored. A team moves its folder from `archive` to `projects`, and works there. On the old server the administrator puts that
#   folder's files in a bin and removes the folder. After a pass he empties the bin, and another follows. In the control he deletes the folder outright.
# Harm: The first pass says that the folder "stays", and moves all its files to `archive/bin`. The second deletes those that the team has not yet saved, at
#   every site. Both exit with 0. The first dry run does list the moves, by their paths in the bin.
# Promise: What is moved on both sides stays where Hawser has it, and what is deleted at the source stays if it was moved with its directory (moving-in.md).
# Cause: only `remove` (import/src/mirror/removal.rs) asks whether a directory above was moved in the tree. `follow_move` (merge.rs) still asks `unmoved`,
#   which compares only a thing's own name and parent.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node
start_lone_node || must within 120 "$HAWSER" status --data "$D"
must within 120 mountpoint -q "$M"
OLD=$T/old
mirror() { "$HAWSER" import "$OLD" --to archive --mirror --data "$D" "$@"; }
must mkdir -p "$OLD/h-204" "$OLD/h-205" "$OLD/bin"
for file in h-204/hull.dwg h-204/deck.dwg h-205/hull.dwg; do must save "$OLD/$file" "$file"; done
must within 120 mirror

must mkdir "$M/projects"
must mv "$M/archive/h-204" "$M/projects/"
must save "$M/projects/h-204/hull.dwg" "work in Hawser"
control || must mv "$OLD"/h-204/* "$OLD/bin"
must rm -r "$OLD/h-204"
must within 120 mirror
must rm -r "$OLD/bin"
must within 120 mirror

[ -e "$M/projects/h-204/deck.dwg" ] ||
    shows "the team's folder has lost its files, and the tree has only $(cd "$M" && find . -type f -printf "%P ")"
holds
