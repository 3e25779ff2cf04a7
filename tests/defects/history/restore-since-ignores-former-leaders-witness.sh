#!/bin/bash
# Harm: wrong answer
# Needs: wrong clocks, and a boot
# Story: A report is deleted, and all three machines of a site are switched off. They start a day ahead, and the one that had led is stopped.
#   Another site has run throughout, so `restore --since 1h` must bring the report back. In the control the clocks stay.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
# shellcheck source=tests/defects/history/clocks.bash
. "$(dirname "$0")/clocks.bash"

up <<TOML
adjustable_clocks = true
[[site]]
name = "bergen"
nodes = 3
[[site]]
name = "skarv"
TOML
must mkdir "$(mnt bergen-1)/reports"; must save "$(mnt bergen-1)/reports/report" report; settle
must rm "$(mnt bergen-1)/reports/report"; settle
leader=$(lab leader bergen) || untried "no leader"
mapfile -t others < <(printf '%s\n' bergen-{1,2,3} | grep -vx "$leader")
for node in "${others[@]}"; do within 60 has_witness "$node" || shows "$node has noted no other site's clock"; done
must lab stop bergen
for node in bergen-{1,2,3}; do
    control || must lab clock "$node" 86400
    must seems_booted "$node"
done
must lab start bergen; must lab settle
must lab stop "$leader"
B=$(mnt "${others[0]}")/reports
must within 90 save "$B/next" next; must on "${others[0]}" wait --site skarv
must on "${others[0]}" restore "$B" --since 1h
[ -e "$B/report" ] || shows "a file was deleted seconds ago, and the restore succeeded without it"
holds
