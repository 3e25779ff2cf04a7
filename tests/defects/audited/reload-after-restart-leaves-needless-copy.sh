#!/bin/bash
# Harm: a needless conflict copy. Nothing is lost.
# Promise: P20
# Story: An editor saves over another site's version, and its node restarts. The editor reads its own save again, and writes a log outside the tree.
#   The other site's later edit then takes the name. The editor saves again, and its first save, which it had read, stays as a copy.
#   In the control the node does not restart.
. "$(dirname "$0")/../lib.sh"

sites oslo bergen
O=$(mnt oslo-1) B=$(mnt bergen-1)
must save "$O/plan.dwg" first
settle
must lab cut bergen
must save "$O/plan.dwg" oslo
program editor
must does editor "open('$B/plan.dwg').read(); open('$B/plan.dwg', 'w').write('second\\n')"
control || { sleep 1; must lab kill bergen; must lab start bergen; }
must does editor "assert open('$B/plan.dwg').read() == 'second\\n'; open('$T/editors-log', 'w').write('x' * 5000)"
must lab heal; settle
must grep -qx oslo "$B/plan.dwg"
must does editor "with open('$B/new', 'w') as file: file.write('third\\n')
os.rename('$B/new', '$B/plan.dwg')"
settle
found=$(cat "$B"/plan* | sort | xargs)
[ "$found" = "oslo third" ] || shows "the drawing and its copies hold: $found"
holds
