#!/bin/bash
# Harm: wrong answer
# Promise: history.md: `--at` "undoes the changes that were made after that second", which "may be dated two seconds late". `.hawser/past` is the tree as it was.
# Needs: one fault; a clean stop does it too
# Story: A drawing is saved with fsync, and its node is killed. It is started again later. `restore --at`, for a time at which the node was down,
#   removes the drawing and exits 0. `.hawser/past` lacks it too, and `log` dates the save at the restart. A fleet of one site is not affected.
# Cause: a draft that is sealed when its node comes back is dated then (Tree::entry_date in crates/tree/src/local/seal.rs), and crates/past goes by the entry's date.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv; B=$(mnt bergen-1)
mkdir "$B/proj"; must save "$B/proj/hull" lines
! control || settle
must lab kill bergen
sleep 6; at=$(date -u +%FT%TZ); sleep 3
must lab start bergen; settle
on bergen-1 log "$B/proj"; ls -l "$B/.hawser/past/$(tr T: _. <<<"$at")/proj"
on bergen-1 restore "$B/proj" --at "$at" --yes
[ -e "$B/proj/hull" ] || shows "going back to six seconds after the save has removed the file"
holds
