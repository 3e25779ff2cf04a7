#!/bin/bash
# Harm: lost data
# Needs: three faults
# Story: A vessel trusts its disks. Only nodes 1 and 3 have a save. The site stops, and node 3 gets an old disk in a way that leaves no trace.
#   Nobody announces that, and nodes 2 and 3 carry on without the save. When node 1 started, it dropped the only copy. In the control node 3 keeps its disk.
# Cause: as in outvoted-node-drops-only-copy.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv:3
confirms() { on skarv-1 node trust-disks on >"$T/said" && grep -qi "^on:" "$T/said" && ! grep -q "Not confirmed" "$T/said"; }
must within 60 confirms
must lab snapshot skarv-3 old
must lab kill skarv-2
must save "$(mnt skarv-1)/survey" unsent
must lab stop skarv-1
must lab kill skarv-3
if ! control; then
    must lab roll-back skarv-3 old
    # A snapshot of the whole disk keeps the inodes. Without this file the node is as blind to the copy.
    must rm "$(data skarv-3)/content/place"
fi
beside lab start skarv-2 >/dev/null 2>&1
must lab start skarv-3
must save "$(mnt skarv-3)/note" meanwhile
must lab start skarv-1
has_both() { [ "$(timeout 20 cat "$(mnt "$1")"/{survey,note} | xargs)" = "unsent meanwhile" ]; }
for node in skarv-{1,2,3}; do within 30 has_both "$node" || shows "$node has only: $(ls -m "$(mnt "$node")")"; done
holds
