#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: As handover-then-retiring-loses-history, but bergen is switched off between the wait and its retirement. P32 and P38.
# Cause: only `site retire` fetches a site's old versions, and it goes on without them if the site does not answer.
. "$(dirname "$0")/../lib.sh"

sites bergen oslo
B=$(mnt bergen-1) O=$(mnt oslo-1)
settle; must lab cut oslo
head -c 1M /dev/urandom >"$T/hull.dwg"; must cp "$T/hull.dwg" "$B/"; sleep 3
must rm "$B/hull.dwg"; sleep 3
must lab heal; settle
must on bergen-1 primary hand-over oslo --yes --timeout 60
must on oslo-1 wait --timeout 30; must on oslo-1 wait --site bergen --timeout 30
control || must lab stop bergen
must on oslo-1 site retire bergen --yes
sleep 3
on oslo-1 restore "$O/hull.dwg" && cmp "$T/hull.dwg" "$O/hull.dwg" && holds
shows "a drawing that was committed, and deleted a minute ago, cannot be restored"
