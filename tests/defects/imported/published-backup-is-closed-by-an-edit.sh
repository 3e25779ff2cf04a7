#!/bin/bash
# Harm: wrong answer
# Promise: a backup is closed if another site has meanwhile closed its file, or moved it into a closed folder
# Needs: a cut link
# Story: All sites know that `plan.xls` was once moved into a closed folder. Aboard Skarv its owner hands it to the crew as `office/plan.old`, and one of them adds
#   to it. Bergen only edits the original. Once the sites have met, nobody but the owner can read `plan.old`, not even he who saved it. No record says so.
# Cause: see journal/bugs/published-backup-is-closed-by-an-edit.md. In the control the file was made in the closed folder.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must install -d -m 777 "$B/office"
must install -d -m 700 -o 7001 "$B/private"
first=office
! control || first=private
must as 7001 sh -c "umask 0; echo figures >'$B/$first/plan.xls'"
settle
control || must as 7001 mv "$B/office/plan.xls" "$B/private/"
settle

must lab cut skarv
must as 7001 mv "$S/private/plan.xls" "$S/office/plan.old"
must as 7001 sh -c "echo more >>'$B/private/plan.xls'"
sleep 3
must as 7003 sh -c "echo mine >>'$S/office/plan.old'"
sleep 3
must lab heal
settle
settle
must grep -q mine "$S/office/plan.old"
as 7003 grep -qs mine "$S/office/plan.old" || shows "its last author is shut out by the mode $(stat -c %a "$S/office/plan.old")"
holds
