#!/bin/bash
# Harm: a file becomes readable
# Promise: a backup is closed if another site has meanwhile closed its file, or moved it into a closed folder
# Needs: a link that returns within a draft's time of the move, or two connected sites that act at the same moment
# Story: Skarv renames 40 files to `.old`. Bergen, which has heard of none of that, moves them into a closed folder one by one, while the link returns.
#   Those that it moved in the last seconds stay readable under their backups' names, at all sites.
# Cause: see journal/bugs/move-just-before-rename-arrives-leaves-backup-open.md. In the control the moves are sealed before the link returns.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must install -d -m 777 "$B/office"
must install -d -m 700 "$B/private"
for n in $(seq 40); do must save "$B/office/pay-$n.xls" "figures $n"; done
settle

must lab cut skarv
for n in $(seq 40); do must mv "$S/office/pay-$n.xls" "$S/office/pay-$n.old"; done
sleep 3
control || beside lab heal
moved=()
for n in $(seq 40); do
    # If the backup is not there after the move, Bergen had not heard of it before.
    mv "$B/office/pay-$n.xls" "$B/private" 2>/dev/null && [ ! -e "$B/office/pay-$n.old" ] && moved+=("$n")
    sleep 0.03
done
! control || sleep 4
must lab heal
settle
settle
open=()
for n in "${moved[@]}"; do ! as 7003 grep -qs figures "$S/office/pay-$n.old" || open+=("$n"); done
[ ${#open[@]} = 0 ] || shows "of ${#moved[@]} files that were put away unaware of the rename, anybody can read the backups of ${open[*]}"
holds "${#moved[@]} were put away"
