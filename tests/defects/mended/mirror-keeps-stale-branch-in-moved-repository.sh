#!/bin/bash
# Harm: wrong answer
# Promise: a mirror breaks no repository, and while the source works in a moved folder, its deletes follow like its edits
# Needs: plain use
# Story: A checkout with `docs` and `src` is renamed in Hawser. On the old server one of its three files is removed, that is committed, and git packs its
#   refs. The pass exits with 0. In Hawser the branch is still at the commit before.
# Cause: see journal/bugs/mirror-keeps-stale-branch-in-moved-repository.md. In the control the commit removes no file.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node
start_lone_node || must within 120 "$HAWSER" status --data "$D"
must within 120 mountpoint -q "$M"
OLD=$T/old
mirror() { "$HAWSER" import "$OLD" --to archive --mirror --data "$D"; }
old_git() { git -C "$OLD/tool" -c user.name=Kari -c user.email=kari@example.com "$@"; }
must mkdir -p "$OLD/tool/docs" "$OLD/tool/src"
for file in docs/manual docs/todo src/main.c; do must save "$OLD/tool/$file" "$file"; done
must old_git init
must old_git add .
must old_git commit -m first
must within 120 mirror

must mv "$M/archive/tool" "$M/archive/stability"
control || must old_git rm docs/todo
must save "$OLD/tool/src/main.c" "done"
must old_git commit -am second
must old_git gc
must within 120 mirror

head=$(git -C "$M/archive/stability" log -1 --format=%s)
[ "$head" = second ] || shows "the branch is at \"$head\""
holds
