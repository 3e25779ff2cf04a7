#!/bin/bash
# Harm: a valid command is refused, and its hints lead in a circle. Nothing is lost.
# Promise: P22 (no help is needed after a fault); P142 (a seed that is not taken "leaves nothing behind").
# Needs: one interrupt
# Story: `backup rebuild` is interrupted. Run again, it says "not empty" and advises `serve`, which says "not a Hawser data directory" and advises `init` or
#   `join --rebuild`. `seed` and `join --seed` leave the same. In the control nothing is interrupted.
# Cause: crates/node/src/home.rs: `abandon` runs only after an error, and `create` does not know a directory that has `format` and has never had an identity.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
must dd if=/dev/urandom of="$M/survey" bs=1M count=60 conv=fsync
must "$HAWSER" backup create "$T/backups" --data "$D"
kill_lone_node
rebuild=("$HAWSER" backup rebuild "$T/backups" --data "$T/new" --yes)
if ! control; then
    beside "${rebuild[@]}"
    until [ -e "$T/new/rows" ] || have_ended $!; do :; done
    kill $!; wait $! && untried "the rebuild had finished"
fi
said=$("${rebuild[@]}" 2>&1) || shows "the second rebuild says: $(grep ^error <<<"$said")"
holds
