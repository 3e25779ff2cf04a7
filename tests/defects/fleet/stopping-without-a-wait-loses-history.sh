#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: As stopping-before-retiring-loses-history, but nobody waits for bergen by name, so it alone has the deleted drawing when it is switched off.
#   `site retire` must refuse, say how to go on, and work once bergen is back. P32 and P38.
# Cause: `site retire` went on without a site's old versions if the site did not answer.
. "$(dirname "$0")/../lib.sh"

sites bergen oslo
B=$(mnt bergen-1) O=$(mnt oslo-1)
settle; must lab cut oslo
head -c 1M /dev/urandom >"$T/hull.dwg"; must cp "$T/hull.dwg" "$B/"; sleep 3
must rm "$B/hull.dwg"; sleep 3
must lab heal; settle
must on bergen-1 primary hand-over oslo --yes --timeout 60
must lab stop bergen
on oslo-1 site retire bergen --yes >"$T/said" 2>&1 || {
    grep -q -- --lose-history "$T/said" || shows "it was refused for another reason: $(cat "$T/said")"
    must lab start bergen; settle
    must on oslo-1 site retire bergen --yes
    must lab stop bergen
}
on oslo-1 restore "$O/hull.dwg" && cmp "$T/hull.dwg" "$O/hull.dwg" && holds
shows "a drawing that was committed, and deleted a minute ago, cannot be restored"
