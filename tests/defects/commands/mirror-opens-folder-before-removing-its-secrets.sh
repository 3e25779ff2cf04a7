#!/bin/bash
# Harm: people read what they could read neither at the source nor in the tree
# Promise: P139 (`import` "shows no private file while it runs"), P166 (opening a directory up shares nothing that was deleted), P26.
# Needs: plain use
# Story: At the old server a manager deletes the salaries from a closed folder, and then opens the folder to all. The next pass opens the tree's folder first,
#   and removes the file only after it has read the whole source, which takes hours on a real one. Anybody reads it meanwhile, and for good if the pass is interrupted.
#   In the control a pass runs between the two steps.
# Cause: crates/import/src/mirror/merge.rs, `merge_directory`, widens rights at once, while `walk` removes "after all else". Old bytes of edited files,
#   files that were made private, and a folder that `follow_move` takes into the open have the same order.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
pass() { timeout 60 "$HAWSER" import "$T/old" --to old --mirror --data "$D"; }
must mkdir -p "$T/old/bid"
must chmod 700 "$T/old/bid"
must save "$T/old/bid/salaries" secret
must pass
! as 7001 cat "$M/old/bid/salaries" 2>/dev/null || untried "the folder is not closed"

must rm "$T/old/bid/salaries"
! control || must pass
must chmod 755 "$T/old/bid"
must mkdir "$T"/old/bid/part-{1..500}
beside as 7001 timeout 60 bash -c "until [ -e '$T/done' ] || cat '$M/old/bid/salaries'; do :; done" >"$T/read" 2>/dev/null
reader=$!
must pass
touch "$T/done"; wait $reader
[ ! -s "$T/read" ] || shows "during the pass another user read '$(cat "$T/read")'"
holds
