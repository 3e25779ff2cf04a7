#!/bin/bash
# Harm: access
# Promise: a file that is renamed to a backup's name is closed if another site has meanwhile moved it into a closed folder
# Needs: a cut link
# Story: The owner of `salaries.xls` moves it into her closed folder at Bergen, and later deletes it there. Aboard Skarv, at sea, somebody renames it to
#   `salaries.old`. Once the sites have met, everybody reads it at every site.
# Cause: see journal/bugs/rename-to-old-exposes-file-that-was-moved-and-deleted.md. In the control she does not delete it.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must install -d -m 777 "$B/office"
must install -d -m 700 -o 7001 "$B/private"
must as 7001 sh -c "umask 022; echo figures >'$B/office/salaries.xls'"
settle

must lab cut skarv
must as 7001 mv "$B/office/salaries.xls" "$B/private/"
must as 7003 mv "$S/office/salaries.xls" "$S/office/salaries.old"
sleep 3
control || must as 7001 rm "$B/private/salaries.xls"
sleep 3
must lab heal
settle
settle
! as 7002 grep -rqs figures "$B" || shows "another user reads it, in $(ls -m "$B/office")"
holds
