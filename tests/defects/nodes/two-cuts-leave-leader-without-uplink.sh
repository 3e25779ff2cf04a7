#!/bin/bash
# Harm: hang
# Needs: two faults
# Story: Two of an office's three nodes lose the path between them, and the third loses its way to other sites. The third leads, since it alone reaches
#   both neighbours. Nothing leaves or reaches the office, although two of its nodes reach both a majority and the vessel.
# Cause: only the leader opens links, and it hands over to no node that is in touch with fewer members.
. "$(dirname "$0")/../lib.sh"

sites bergen:3 skarv
must lab settle
control || must lab cut bergen-1 bergen-3
must lab cut bergen-2 skarv
is_leading() { [ "$(lab leader bergen)" = bergen-2 ]; }
control || within 30 is_leading
must save "$(mnt bergen-2)/from-office" hull
must save "$(mnt skarv-1)/from-vessel" soundings
crossed() { [ -s "$(mnt skarv-1)/from-office" ] && [ -s "$(mnt bergen-2)/from-vessel" ]; }
within 50 crossed || shows "after 50 s the sites have not traded their saves, though two of the office's three nodes can reach the vessel"
holds
