#!/bin/bash
# Harm: wrong answer
# Needs: an administrator's slip
# Story: A large file comes on three disks, which the crew applies as 3, 1, 2. Another comes as 3, 2, 1. Each time the last run exits 0, and the file is not aboard.
#   Before a third file's last disk the node is restarted, so that it must ask for a disk again. In the control the order is 1, 2, 3.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must lab settle
must lab cut skarv
for order in "3 1 2" "3 2 1" "3 1 restart 2"; do
    file=survey-${order// /-}
    must dd if=/dev/urandom of="$B/$file" bs=1M count=19 conv=fsync
    must on bergen-1 bundle export --limit 12 "$T/$file"/{1,2,3}
    [ -n "$(ls "$T/$file/3")" ] || untried "two disks were enough"
    ! control || order="1 2 3"
    for disk in $order; do
        [ "$disk" != restart ] || { must lab stop skarv; must lab start skarv; continue; }
        on skarv-1 bundle apply "$T/$file/$disk"; status=$?
    done
    [ "$status" = 0 ] || must on skarv-1 bundle apply "$T/$file"/{1,2,3}
    within 10 cmp -s "$B/$file" "$S/$file" || shows "after $order the last run exited 0, and the file is not aboard"
    must rm "$B/$file"
done
holds
