#!/bin/bash
# Harm: `restore` of a folder brings back files that were deleted on purpose long before, and every temporary file since.
# Promise: P84; history.md ("Files that were deleted before that stay deleted")
# Needs: plain use, one site
# Story: A withdrawn drawing is deleted. A job of the same user's makes and removes a temporary file every few seconds. Over a minute
#   later the folder is deleted by mistake, and restored. The withdrawn drawing is back. In the control there is no job.
# Cause: node/src/restore/choice.rs, `Line::before_removal`, takes the files that are only in the history for steps of the removal,
#   and so finds no pause for as long as the job has run.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must mkdir "$B/p"
must save "$B/p/withdrawn.dwg" wrong
must save "$B/p/hull.dwg" right
settle
must rm "$B/p/withdrawn.dwg"
for round in $(seq 13); do
    sleep 5
    control || { must save "$B/p/tmp.$round" scratch; must rm "$B/p/tmp.$round"; }
done
must rm -r "$B/p"
settle
must on bergen-1 restore "$B/p"
[ ! -e "$B/p/withdrawn.dwg" ] || shows "the withdrawn drawing is back"
holds
