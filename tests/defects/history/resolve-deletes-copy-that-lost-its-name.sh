#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: A user lists a conflict. Another site's version then arrives and takes the copy's name. She looks at both files, and settles
#   the conflict by its id. That deletes the version which used to have the copy's name, and which she has not looked at.
. "$(dirname "$0")/../lib.sh"

sites bergen oslo terne
B=$(mnt bergen-1) O=$(mnt oslo-1) V=$(mnt terne-1)
must save "$B/plan.dwg" first; settle
must lab cut oslo
must save "$B/plan.dwg" bergen
must save "$O/plan.dwg" oslo
must lab heal; settle
copy=$(cd "$O" && ls -- *conflict*) || untried "there is no copy"

must lab cut oslo
must save "$V/$copy" "from terne"; must within 60 grep -qx "from terne" "$B/$copy"
must save "$O/$copy" "from oslo"
id=$(on oslo-1 conflicts --json | python3 -c 'import json, sys; print(json.load(sys.stdin)[0]["id"])') || untried "no conflict is listed"
must lab heal; settle
[ "$(cat "$O/$copy")" = "from terne" ] || untried "the copy has kept its name"

on oslo-1 resolve --id "$id" --keep original
grep -rqx "from oslo" "$O" || shows "the version that she did not look at is gone"
holds
