#!/bin/bash
# Harm: lost history. A file that was deleted while the primary said "30 days" cannot be restored.
# Promise: P32 (everything can be restored for the retention period). `Charter::retention`: a replaced primary's setting "shortens no other".
# Needs: a takeover
# Story: What is left of returning-primary-shortens-retention. The primary shortens the retention, with --yes, and fails before anybody hears. Another site takes over, sees 30 days,
#   and leaves it so. A drawing is deleted. The old primary comes back, and the history is dropped. Seconds stand for days. In the control the new primary sets 31 days.
# Cause: `Charter::retention` holds the default as `None`, which `max` takes for shorter than any period.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen oslo
O=$(mnt oslo-1)
must cp "$(data bergen-1)/identity" "$T/authority"
must save "$O/hull" drawing
settle
must lab cut oslo
must on bergen-1 retention 2s --yes
must lab stop bergen
must within 60 on oslo-1 primary take-over --authority "$T/authority" --yes
! control || must on oslo-1 retention 31d
before=$(on oslo-1 retention)
must rm "$O/hull"
must lab start bergen
must lab heal
settle
period=$(on oslo-1 retention)
[ "$period" != "$before" ] || { must on oslo-1 restore "$O/hull"; holds; }
is_dropped() { save "$O/tick" "$RANDOM"; ! on oslo-1 history "$O" | grep -q hull; }
within 20 is_dropped
shows "$period Restoring the drawing says: $(on oslo-1 restore "$O/hull" 2>&1 | head -n 1)"
