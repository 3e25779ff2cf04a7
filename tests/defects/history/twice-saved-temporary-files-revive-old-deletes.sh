#!/bin/bash
# Harm: `restore` of a folder brings back files that were deleted on purpose long before, and every temporary file since.
# Promise: P84; history.md ("What came and went during a pause does not shorten it")
# Needs: plain use, one site
# Story: A withdrawn drawing is deleted. A job of the same user's makes a temporary file, saves it again and removes it, over and over. Over a minute
#   later the folder is deleted by mistake, and restored. The withdrawn drawing is back. In the control there is no job.
# Cause: node/src/restore/choice.rs, `Line::before_removal`, takes any file with a second version for an old one,
#   and so finds no pause for as long as the job has run.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must mkdir "$B/p"
must save "$B/p/withdrawn.dwg" wrong
must save "$B/p/hull.dwg" right
settle
must rm "$B/p/withdrawn.dwg"
for round in $(seq 11); do
    ! control || sleep 6
    control || { must save "$B/p/tmp.$round" scratch; sleep 3; must save "$B/p/tmp.$round" more; sleep 3; must rm "$B/p/tmp.$round"; }
done
must rm -r "$B/p"
settle
must on bergen-1 restore "$B/p"
[ ! -e "$B/p/withdrawn.dwg" ] || shows "the withdrawn drawing is back"
holds
