#!/bin/bash
# Harm: lost data
# Needs: a file that is moved between the listing of a conflict and its settling
# Story: A user lists two files whose deletes were undone. Another site then moves one aside, and the directory of the other, and puts scraps at their
#   paths. She looks at those, and has the deletes redone by their ids. That deletes the moved files, which she has not looked at. Breaks P31.
. "$(dirname "$0")/../lib.sh"

sites bergen oslo
B=$(mnt bergen-1) O=$(mnt oslo-1)
must mkdir "$B/hull"
files="hull/plan deck"
for file in $files; do must save "$B/$file" first; done
settle
must lab cut oslo
for file in $files; do must save "$B/$file" "work on $file"; must rm "$O/$file"; done
sleep 2.5; must lab heal; settle
ids() { on oslo-1 conflicts --json | python3 -c 'import json, sys; print(*[it["id"] for it in json.load(sys.stdin)])'; }
listed=$(ids)
[ "$(wc -w <<<"$listed")" = 2 ] || untried "the conflicts are '$listed'"

must mv "$B/hull" "$B/hull-old"; must mkdir "$B/hull"
must mv "$B/deck" "$B/deck-final"
settle
for file in $files; do must save "$B/$file" "a scrap"; done
settle

for id in $listed; do on oslo-1 resolve --id "$id" --redo; done
for file in $files; do grep -rqx "work on $file" "$O" || gone+=" $file"; done
[ -z "${gone:-}" ] || shows "what she did not look at is gone:$gone"
for id in $(ids); do must on oslo-1 resolve --id "$id" --redo; done
holds
