#!/bin/bash
# Harm: wrong answer
# Promise: P38, and that no content crosses a paused link (network, A metered link).
# Needs: a link that is paused
# Story: Only a vessel has a deleted survey, and its link is paused. `site retire` must name the pause, fetch nothing through it, and work once it is lifted.
#   The control leaves out the pause.
# Cause: crates/wan/src/fetch/history.rs took a link that is shut for a site that lacks the bytes.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
head -c 300k /dev/urandom >"$T/survey"
control || must on skarv-1 link skarv --pause
must lab settle; must lab cut skarv
is_logged() { on "$1" history "$(mnt "$1")/survey" | grep -q deleted; }
must dd if="$T/survey" of="$S/survey" conv=fsync; sleep 3
must rm "$S/survey"; must within 60 is_logged skarv-1
must lab heal; must within 90 is_logged bergen-1
if ! control; then
    on bergen-1 site retire skarv --yes >"$T/said" 2>&1 && shows "the vessel was retired through a paused link"
    grep -q 'a pause' "$T/said" || shows "the refusal does not name the pause: $(grep 'not been retired' "$T/said")"
    must on bergen-1 link skarv --resume
fi
must within 90 on bergen-1 site retire skarv --yes
must lab wipe skarv
on bergen-1 restore "$B/survey"
cmp -s "$T/survey" "$B/survey" || shows "the deleted survey went with the vessel"
holds
