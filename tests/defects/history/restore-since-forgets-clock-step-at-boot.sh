#!/bin/bash
# Harm: wrong answer
# Needs: a wrong clock, and a boot
# Story: A report is deleted, and the clock is put forward by a day under the running node, which notices. The machine is then started again at once.
#   `restore --since 1h` must bring the report back, or refuse. In the control only the node is started again.
# Cause: the node drops the steps that it has noticed when the boot's id changes. The story changes that id in the node's file.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up <<TOML
adjustable_clocks = true
[[site]]
name = "bergen"
TOML
B=$(mnt bergen-1)/reports clock=$(data bergen-1)/clock
must mkdir "$B"; must save "$B/report" report; settle
must rm "$B/report"; settle
must cp "$clock" "$T/before"
must lab clock bergen 86400
has_noticed() { ! cmp -s "$clock" "$T/before"; }
must within 60 has_noticed
must lab stop bergen
control || must env LC_ALL=C sed -i "s/$(cat /proc/sys/kernel/random/boot_id)/$(cat /proc/sys/kernel/random/uuid)/" "$clock"
must lab start bergen
refused clock on bergen-1 restore "$B" --since 1h && holds "it is refused"
[ -e "$B/report" ] || shows "a file was deleted seconds ago, and the restore succeeded without it"
holds
