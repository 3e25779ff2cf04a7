#!/bin/bash
# Harm: wrong answer
# Needs: a wrong clock, and a boot
# Story: A report is deleted, and the site's only machine is switched off. It starts a day ahead, beside another site that has run throughout.
#   `restore --since 1h` there must bring the report back. In the control the clock stays.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
# shellcheck source=tests/defects/history/clocks.bash
. "$(dirname "$0")/clocks.bash"

up <<TOML
adjustable_clocks = true
[[site]]
name = "bergen"
[[site]]
name = "skarv"
TOML
B=$(mnt bergen-1)/reports
must mkdir "$B"; must save "$B/report" report; settle
must rm "$B/report"; settle
within 60 has_witness bergen-1 || shows "the node has noted no other site's clock"
must lab stop bergen-1
control || must lab clock bergen-1 86400
must seems_booted bergen-1
must lab start bergen-1
must save "$B/next" next; must on bergen-1 wait --site skarv
must on bergen-1 restore "$B" --since 1h
[ -e "$B/report" ] || shows "a file was deleted seconds ago, and the restore succeeded without it"
holds
