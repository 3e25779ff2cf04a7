#!/bin/bash
# Harm: lost data
# Promise: P36, and moving-in.md: each pass brings over what the source has made and edited.
# Needs: plain use
# Story: In Hawser somebody renames `draft` to `final`. At the old server a colleague copies `draft` to `final`, and after the next pass edits `draft`.
#   The source's `final` must still be in the tree.
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
pass() { timeout 60 "$HAWSER" import "$T/old" --to archive --mirror --data "$D"; }
mkdir "$T/old"
echo approved >"$T/old/draft"; must pass
control || must mv "$M/archive/draft" "$M/archive/final"
cp "$T/old/draft" "$T/old/final"; must pass
echo "another idea" >"$T/old/draft"; must pass
for text in approved "another idea"; do
    within 20 grep -rqxF "$text" "$M/archive" || shows "no file in the tree has \"$text\""
done
holds
