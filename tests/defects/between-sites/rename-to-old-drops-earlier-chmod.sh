#!/bin/bash
# Story: The owner of `salaries.xls` closes it at Bergen with `chmod 600`, which is committed. Aboard Skarv, at sea, somebody renames it to `salaries.old`.
# Harm: once the sites have met, everybody reads the file.
# Promise: changes follow a move; no concurrent move exposes private work.
# Cause: as in rename-to-old-drops-another-sites-chmod.sh, with the two changes committed in the other order.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must install -d -m 777 "$B/office"
must as 7001 sh -c "echo figures >'$B/office/salaries.xls'"
settle

must lab cut skarv
must as 7001 chmod 600 "$B/office/salaries.xls"
must as 7003 mv "$S/office/salaries.xls" "$S/office/salaries.old"
sleep 3
must lab heal
settle
for top in "$B" "$S"; do
    must as 7001 grep -q figures "$top/office/salaries.old"
    refused "Permission denied" as 7002 cat "$top/office/salaries.old" || shows "another user reads it: its mode is $(stat -c %a "$top/office/salaries.old")"
done
holds
