#!/bin/bash
# Harm: wrong answer
# Needs: a node in a process namespace of its own, as in a container
# Story: A shell stands in hull. Another node renames that to hull-old. Later this node renames new to hull. There is no race, yet from
#   then on the shell gets ESTALE for everything in hull-old, which nobody has removed or moved to another parent.
# Cause: crates/fs/src/fuse/node_ids.rs, `note_answer` and `end_change`: all hidden threads are thread 0, so every directory that any of them
#   has ever found under the name, and that is still in that parent, is given up, and `getattr` refuses it for good.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
HERE=$(mnt bergen-1) THERE=$(mnt bergen-2)
if ! control; then
    must lab stop bergen-1
    beside "$HAWSER" lab exec bergen-1 unshare --pid --fork --kill-child \
        "$HAWSER" serve --data "$(data bergen-1)" --mount "$HERE" >>"$(log bergen-1)" 2>&1
    must within 90 mountpoint -q "$HERE"
fi
must mkdir "$HERE/hull" "$HERE/new"
must save "$HERE/hull/deck.dwg" "the deck"
cd "$HERE/hull" || untried "no directory"
must mv "$THERE/hull" "$THERE/hull-old"
sleep 1
must mv "$HERE/new" "$HERE/hull"
sleep 1
read=$(timeout 20 cat deck.dwg 2>&1)
[ "$read" = "the deck" ] || shows "in hull-old: $read"
holds
