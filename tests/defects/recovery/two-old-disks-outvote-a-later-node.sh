#!/bin/bash
# Harm: lost data
# Needs: two faults
# Story: Two machines of a vessel are put back from snapshots made before the third joined, and start while that is off. They know of no third, so they
#   do not wait for it. When it starts, it holds the only copy of an unsent save. It took them for its majority, and dropped all that it had.
# Cause: crates/sitelog/src/history.rs, `judge`: a node gives way to a majority of its voters, also if their history has never had it.
. "$(dirname "$0")/../lib.sh"

up <<EOT
[[site]]
name = "bergen"
[[site]]
name = "skarv"
nodes = 2
spares = 1
EOT
must lab settle
must lab snapshot skarv-1 early
must lab snapshot skarv-2 early
must lab start skarv-3
must lab cut skarv
must save "$(mnt skarv-3)/survey" unsent
must on skarv-3 verify
must lab stop skarv-3
for node in skarv-{1,2}; do must lab roll-back $node early; done
beside lab start skarv-1 >/dev/null 2>&1
must lab start skarv-2
must save "$(mnt skarv-2)/note" meanwhile
launch skarv-3
must within 60 grep -q "another history" "$(log skarv-3)"
sleep 5
! grep -q "drops what it has applied" "$(log skarv-3)" || shows "the third node dropped the only copy of a save"

# As docs/site.md says.
must within 60 on skarv-3 recover --yes
must lab heal
within 100 grep -qx unsent "$(mnt bergen-1)/survey" || shows "the third node's save did not arrive"
within 100 grep -qx meanwhile "$(mnt bergen-1)/note" || shows "the save on the old disks did not arrive"
holds
