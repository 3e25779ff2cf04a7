#!/bin/bash
# Harm: wrong answer
# Story: A report is deleted. The node is stopped, its clock is put forward by a day, and it is started. `restore --since 1h` must bring the report back.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up <<TOML
adjustable_clocks = true
[[site]]
name = "bergen"
TOML
B=$(mnt bergen-1)/reports
must mkdir "$B"; must save "$B/report" report; settle
must rm "$B/report"; settle
must lab stop bergen
control || must lab clock bergen 86400
must lab start bergen
must on bergen-1 restore "$B" --since 1h
[ -e "$B/report" ] || shows "a file was deleted seconds ago, and the restore succeeded without it"
holds
