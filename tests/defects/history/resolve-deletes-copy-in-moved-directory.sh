#!/bin/bash
# Harm: lost data
# Needs: a directory that is replaced between the listing of a conflict and its settling
# Story: A user lists a conflict. Another site then moves its directory aside, and goes on in a duplicate under the old name. She looks at both files
#   at the listed paths, and settles the conflict by its id. That deletes the copy in the moved directory, which she has not looked at. Breaks P31.
. "$(dirname "$0")/../lib.sh"

sites bergen oslo
B=$(mnt bergen-1) O=$(mnt oslo-1)
must mkdir "$B/hull"
must save "$B/hull/plan.dwg" first; settle
must lab cut oslo
must save "$B/hull/plan.dwg" bergen
must save "$O/hull/plan.dwg" oslo
must lab heal; settle
copy=$(cd "$O/hull" && ls -- *conflict*) || untried "there is no copy"
version=$(cat "$O/hull/$copy")
id=$(on oslo-1 conflicts --json | python3 -c 'import json, sys; print(json.load(sys.stdin)[0]["id"])') || untried "no conflict is listed"

must mv "$B/hull" "$B/hull-old"
must cp -r "$B/hull-old" "$B/hull"
must save "$B/hull/$copy" "a scrap"
control && must save "$B/hull-old/plan.dwg" changed
settle

on oslo-1 resolve --id "$id" --keep original
grep -rqx "$version" "$O" || shows "the version that she did not look at is gone"
holds
