#!/bin/bash
# Harm: a lost save, a needless copy, or a wait for a vessel at sea
# Needs: a slow link, thousands of entries, and a cut and a restart before they are in
# Story: An office and a vessel each edit a save of the other's that has passed a long log. The link is cut, and both restart. Each must go on
#   showing its edit, and the office must share its own with another office meanwhile. When the vessel is back there is no conflict.
# shellcheck source-path=SCRIPTDIR
. "$(dirname "$0")/../lib.sh"
sites bergen oslo skarv
B=$(mnt bergen-1) O=$(mnt oslo-1) S=$(mnt skarv-1)
must mkdir "$B"/{bergen,skarv}
for site in bergen skarv; do must save "$B/$site/hull.dwg" first; done
settle; must lab cut skarv
long_log "$B/bergen/log"; long_log "$S/skarv/log"
must lab reshape skarv --rate-mbit 0.5 --round-trip-ms 100
must lab heal
must within 90 test -d "$S/bergen/log" -a -d "$B/skarv/log"

for file in "$B"/bergen/{hull.dwg,note} "$S"/skarv/{hull.dwg,note,untouched}; do must save "$file" "fresh $RANDOM"; done
edited=("$S"/bergen/{hull.dwg,note} "$B"/skarv/{hull.dwg,note})
for file in "${edited[@]}" "$O/skarv/untouched"; do within 400 grep fresh "$file" || untried "$file has not arrived"; done
[ -d "$S/bergen/log/end" ] || [ -d "$B/skarv/log/end" ] && shows "the saves came after the log"
must lab cut skarv
for file in "${edited[@]}"; do must save "$file" "answer $RANDOM"; done
for site in bergen skarv; do must on $site-1 wait --readable --site $site; must lab stop $site; must lab start $site; done
for file in "${edited[@]}"; do grep -q answer "$file" || shows "$file has fallen back"; done

ON_S=200 on oslo-1 wait --site bergen || shows "the office's work waits for the vessel"
on bergen-1 wait --site oslo || shows "a wait for an office waits for the vessel"
grep -q answer "$O"/skarv/note* || shows "the other office does not have the edit"

must lab reshape skarv --rate-mbit 100; must lab heal
for site in skarv bergen oslo skarv; do ON_S=300 must on $site-1 wait; done
settle
for file in "$S"/{bergen,skarv}/{hull.dwg,note}; do grep -q answer "$file" || shows "$file does not have the edit"; done
on bergen-1 conflicts | grep -q 'No open' || shows "$(on bergen-1 conflicts)"
holds
