#!/bin/bash
# Harm: wrong answer
# Promise: a confirmed change that nobody's concurrent change conflicts with stays
# Needs: a cut link
# Story: Bergen moves `salaries.xls` into a closed folder while Skarv renames it to `salaries.old`, so the backup is closed. When all sites have met, its owner
#   opens it again with chmod, which is committed. Then she renames the original within its folder. The backup is closed again at every site, without a record.
# Cause: see journal/bugs/backup-is-closed-again-by-later-rename.md. In the control the original is not renamed.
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
must lab heal
settle
settle

must as 7001 chmod 664 "$B/office/salaries.old"
settle
control || must as 7001 mv "$B/private/salaries.xls" "$B/private/wages.xls"
settle
settle
mode=$(stat -c %a "$S/office/salaries.old")
[ "$mode" = 664 ] || shows "the chmod to 664 has been undone, and the mode is $mode"
holds
