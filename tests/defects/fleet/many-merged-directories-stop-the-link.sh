#!/bin/bash
# Harm: hang; saves never leave their site
# Needs: plain use
# Timed: its limits are on work for the processor, and tell a quadratic cost from a linear one
# Story: While a vessel is away, a script in the office works off 1,500 job folders: it renames each to `work`, and removes that when it is done. The
#   crew has put a note in each. When they meet, 1,500 directories are kept, and merge under one name. Taking that in takes so long that it counts
#   as poison, and the vessel takes nothing more from the office, not even unrelated saves. `hawser status` spins for minutes. P18, P22, P40.
# Cause: crates/tree/src/shown/index.rs, `Touched::into_events`, and view/findings.rs call `directory_of` for each member of a merged directory, and that reads
#   and sorts all members (view/names.rs, `things`). That is quadratic, and reads no new row (site/src/poison/watched.rs, `PATIENCE`).
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1) FOLDERS=1500
each() { must timeout 100 python3 -c "import os
for n in range($FOLDERS): $1"; }
each "os.mkdir('$B/job-%d' % n)"
settle
must lab cut skarv
# In the control each job has a name of its own.
control && work="'$B/work-%d' % n" || work="'$B/work'"
each "os.rename('$B/job-%d' % n, $work); os.rmdir($work); open('$S/job-%d/note-%d' % (n, n), 'w').write('seen')"
must save "$B/orders" "unrelated"
# An idle site takes other sites' work in large slices.
sleep 10
must lab heal skarv

has_ended() { grep -q unrelated "$S/orders" || grep -q ALARM "$(log skarv-1)"; }
within 90 has_ended
within 15 grep -q unrelated "$S/orders" && holds "the office's save is aboard"
shows "the office's save does not arrive: $(grep -m 1 -o 'ALARM.*' "$(log skarv-1)")"
