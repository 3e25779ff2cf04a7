#!/bin/bash
# Harm: wrong answer
# Needs: a thief, and one fault
# Story: A revoked vessel deletes a file and makes a folder of that name, and one that has not heard brings that ashore. The delete is undone,
#   but the folder has the name, and the firm's file is a conflict copy.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv terne
B=$(mnt bergen-1) S=$(mnt skarv-1) V=$(mnt terne-1)
must save "$B/hull" built
settle
must lab cut bergen
must on bergen-1 site revoke skarv --yes
must rm "$S/hull"
folder=hull
control && folder=other
must mkdir "$S/$folder"
must within 90 test -d "$V/$folder"
must lab stop skarv
must lab heal
must on bergen-1 wait --site terne
must on terne-1 wait --site bergen
must on bergen-1 wait --site terne
must grep -r built "$B"
[ -f "$B/hull" ] || shows "the thief's folder has the name"
holds
