#!/bin/bash
# Harm: lost data: old versions and deleted files are dropped at every site
# Promise: P89 ("A shorter retention needs `--yes`"), P32 (everything can be restored for the retention period).
# Needs: a takeover, and the old primary's return
# Story: The primary lengthens the retention a little, and fails before anybody hears. Another site takes over and sets a year. A drawing is deleted.
#   The old primary comes back. Its older setting is committed again, now as the last, and the history is dropped, though nobody has agreed to a shorter period.
#   Seconds stand for days. In the control the other site hears of the first setting in time.
# Cause: crates/replica/src/reclaim/mod.rs applies every `Retain` in commit order, even one that was taken back. In the same story a quota keeps the new primary's value.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen oslo
O=$(mnt oslo-1)
must cp "$(data bergen-1)/identity" "$T/authority"
must on bergen-1 retention 1s --yes
must save "$O/hull" drawing
settle
control || must lab cut oslo
must on bergen-1 retention 2s
! control || settle
must lab stop bergen
must within 60 on oslo-1 primary take-over --authority "$T/authority" --yes
must on oslo-1 retention 365d
must rm "$O/hull"
must lab start bergen
must lab heal
settle
period=$(on oslo-1 retention)
[[ $period != *"365 days"* ]] || { must on oslo-1 restore "$O/hull"; holds; }
is_dropped() { save "$O/tick" "$RANDOM"; ! on oslo-1 history "$O" | grep -q hull; }
within 20 is_dropped
shows "$period Restoring the drawing says: $(on oslo-1 restore "$O/hull" 2>&1 | head -n 1)"
