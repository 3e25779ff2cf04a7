#!/bin/bash
# Story: A fleet in format 2, with a truncated log and its second primary, is converted while its sites are apart. The vessel is behind, and has unsent saves and drafts.
#   One node of an office had stopped early. Each must show all that it did, alone and after they meet, and no old content may cross a link.
# shellcheck source=../../kept/lib.sh
. "$(dirname "$0")/../../kept/lib.sh"

unpack 2 fleet bergen:3 oslo skarv terna lomvi
members=(bergen-{1,2,3} oslo-1 skarv-1)
for node in "${members[@]}"; do works on "$node" upgrade; done
open "${members[@]}"
is_as bergen bergen-{1,2,3}; is_as oslo oslo-1; is_as skarv skarv-1
[ "$(stat -c %Y "$(mnt bergen-1)/plain/deep")" = 1000000000 ] || shows "a folder has lost its date"

must lab heal
catch_up "${members[@]}"
# An unsent save has been logged again, so a copy that it gets only now has another tag than the old program gave it.
tag=$(basename "$(mnt oslo-1)"/unsent/both\ *\) \))
sed "s/ c0g1)/ ${tag##* })/" "$SHOWN/joined" >"$T/joined"
SHOWN=$T is_as joined skarv-1
for node in "${members[@]}"; do
    works diff -r --no-dereference -x pipe "$(mnt skarv-1)" "$(mnt "$node")"
    on "$node" status --json | python3 -c 'import json, sys; s = json.load(sys.stdin)
sys.exit((s["alarms"], s["primary"], s["retired"], s["commits_taken_back"]) != ([], "oslo", ["terna"], 0))' || shows "$(on "$node" status)"
done
most=$(lab status | sed -n 's/.*received \([0-9]*\).*/\1/p' | sort -n | tail -n 1)
((most < 600000)) || shows "a site was sent $most bytes, as many as the model has"
for site in bergen oslo skarv; do works on "$site-1" verify; done
[[ $(on skarv-1 retention) == *36500* ]] || shows "the retention is lost: $(on skarv-1 retention)"

works lab exec lomvi "$HAWSER" join --data "$(data lomvi-1)" --listen 10.42.5.1:7400 --token "$(on oslo-1 invite --site lomvi)"
open lomvi-1
S=$(mnt skarv-1) L=$(mnt lomvi-1)
works on skarv-1 restore "$S/deleted/folder"
works on skarv-1 conflicts
works on skarv-1 resolve "$S/conflicts/hull.dwg" --keep copy
works on oslo-1 primary hand-over bergen --yes --timeout 80
catch_up lomvi-1 skarv-1
works diff -r --no-dereference -x pipe "$S" "$L"
[ "$(cat "$L"/{deleted/folder/file,conflicts/hull*} | paste -sd,)" = "deleted/folder/file,at sea" ] || shows "changes to the old files did not reach a new site"
holds "at most $most bytes to a site"
