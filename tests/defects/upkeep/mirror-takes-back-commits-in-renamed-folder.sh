#!/bin/bash
# Story: An old server is mirrored while it stays in use. In Hawser somebody renames a project's folder, and changes nothing in it. On the old server a
#   commit is made in the project's git repository, and `git gc` runs. A pass follows. In the control the folder keeps its name.
# Harm: wrong answer. The pass brings `packed-refs`, and keeps the loose `refs/heads/main` that git has deleted, which overrides it. So the branch stays at
#   an old commit, and the next `git gc` drops its newer tip from the refs. The pass and `--compare` exit with 0.
# Promise: Each pass brings over the source's edits, renames and deletes, and `--compare` exits with 0 only if all of the source is in the tree (P233).
# Needs: git
# Cause: `remove` (import/src/mirror/removal.rs) keeps whatever has a moved directory anywhere above it, even if the source still has that directory and works
#   in it. Edits and new files still follow it, so the folder gets a state that neither side ever had.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node
start_lone_node || must within 120 "$HAWSER" status --data "$D"
must within 120 mountpoint -q "$M"
OLD=$T/old
mirror() { "$HAWSER" import "$OLD" --to archive --mirror --data "$D" "$@"; }
git_in() { git -c user.name=Kari -c user.email=kari@example.com -C "$@"; }
commit() { must save "$OLD/h-204/offsets" "$1"; must git_in "$OLD/h-204" add offsets; must git_in "$OLD/h-204" commit -m "$1"; }

must git init -b main "$OLD/h-204"
commit first
must within 120 mirror

folder=$M/archive/h-204
control || { must mv "$folder" "$folder-terne"; folder+=-terne; }
commit second
must git_in "$OLD/h-204" gc
must within 120 mirror

tip=$(git_in "$folder" log -1 --format=%s main)
if [ "$tip" != second ]; then
    mirror --compare >/dev/null 2>&1
    shows "--compare exits with $?, and the branch is at the commit \"$tip\", while the source's is at \"second\""
fi
holds
