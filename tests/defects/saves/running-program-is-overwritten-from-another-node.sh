#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: A program in the tree runs on one node. On another node of the site somebody copies a new build over it. On a local disk, and on the same node, that
#   fails with ETXTBSY. Here it succeeds, and the running program goes on in the new file's code and crashes. Breaks semantics.md's first line, and
#   conflicts.md's "Its nodes act as one machine".
# Cause: crates/fs/src/open/handles.rs, `check_not_busy`, knows only its own node's handles, and the save drops the running program's pages.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
must cp /bin/sleep "$(mnt bergen-1)/solver"
beside "$(mnt bergen-1)/solver" 4
running=$!
sleep 1
node=bergen-2
control && node=bergen-1
timeout 20 cp /bin/ls "$(mnt $node)/solver"
wait $running || shows "the running program ended with $?"
holds
