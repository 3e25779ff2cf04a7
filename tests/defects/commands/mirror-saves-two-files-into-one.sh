#!/bin/bash
# Harm: lost data
# Promise: moving-in.md: "Each pass brings over the edits", what both sides made is kept twice, and `--compare` exits 0 only if nothing is left to do. P36.
# Needs: plain use
# Story: In Hawser somebody renames `draft` to `final`. At the old server a colleague edits `draft`, and saves another drawing as `final`.
#   A pass saves both of the source's files into the one file of the tree. In half the folders the source's `final` is then in no file and no conflict copy.
#   The pass, the next pass and `--compare` all exit 0, so the old server is switched off.
# Cause: crates/import/src/mirror/steps.rs. Pass::shown gives `draft` its twin, and the new `final` "its like" at that name, which is the same inode. Both steps are planned
#   against the same state and go into one Plan, whose premises are checked before any call. The save of `draft` takes the bytes that it replaces for its own old ones, and keeps no copy.
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
pass() { timeout 60 "$HAWSER" import "$T/old" --to archive --mirror --data "$D" "$@"; }
# The order of a directory's names is random, hence several.
for n in $(seq 16); do mkdir -p "$T/old/$n"; echo "first draft $n" >"$T/old/$n/draft"; done
must pass
for n in $(seq 16); do
    control || must mv "$M/archive/$n/draft" "$M/archive/$n/final"
    echo "second draft $n" >"$T/old/$n/draft"; echo "approved drawing $n" >"$T/old/$n/final"
done
must "$HAWSER" wait --data "$D"
pass >/dev/null; pass >/dev/null
pass --compare >"$T/compared" || holds "the comparison says that something is left"
head -n 3 "$T/compared"

lacking=0
for file in "$T"/old/*/*; do grep -rqxF "$(cat "$file")" "$M/archive" || lacking=$((lacking + 1)); done
[ $lacking = 0 ] || shows "--compare exits 0, and $lacking of the source's 32 files are nowhere in the tree"
holds
