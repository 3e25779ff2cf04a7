#!/bin/bash
# Harm: access
# Promise: no concurrent move exposes private work; of two moves of one file the second is skipped
# Needs: a cut link
# Story: The owner of `salaries.xls` moves it into her closed folder at Bergen, which is committed. Aboard Skarv, at sea, somebody renames it to `salaries.old`.
#   Once the sites have met the file is in both places, and everybody reads it at every site. The record says only that a delete was undone.
# Cause: see journal/bugs/rename-to-old-leaves-moved-file-in-the-open.md. In the control the new name is `salaries-2026.xls`.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must install -d -m 777 "$B/office"
must install -d -m 700 -o 7001 "$B/private"
must as 7001 sh -c "umask 022; echo figures >'$B/office/salaries.xls'"
settle

name=salaries.old
! control || name=salaries-2026.xls
must lab cut skarv
must as 7001 mv "$B/office/salaries.xls" "$B/private/"
must as 7003 mv "$S/office/salaries.xls" "$S/office/$name"
sleep 3
must lab heal
settle
settle
for top in "$B" "$S"; do
    must as 7001 grep -rq figures "$top"
    ! as 7002 grep -rqs figures "$top" || shows "another user reads it, in $(ls -m "$top/office")"
done
holds
