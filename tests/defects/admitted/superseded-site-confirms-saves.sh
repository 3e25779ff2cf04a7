#!/bin/bash
# Harm: lost data
# Needs: an old disk, and a cut link
# Story: An office replaces its only server. A backup of the old one is started while it can reach no other site, and confirms a save. Once the link is
#   back it learns that it is superseded, and the save never reaches the fleet unless somebody runs `hawser site rescue`. Breaks P18.
. "$(dirname "$0")/../lib.sh"

up <<TOML
[[site]]
name = "bergen"
[[site]]
name = "oslo"
spares = 1
TOML
must lab settle
must lab stop oslo-1; must lab snapshot oslo-1 alone; must lab start oslo-1
must lab start oslo-2
must on oslo-2 node remove 10.42.2.1:7400
must on oslo-2 wait
must lab roll-back oslo-1 alone
must lab cut oslo-1
launch oslo-1
within 20 mountpoint -q "$(mnt oslo-1)" || holds "the old disk does not serve"
SAVE_S=20 save "$(mnt oslo-1)/survey" soundings || holds "the save was not confirmed"
must lab heal

arrived() { grep -qs soundings "$(mnt bergen-1)/survey"; }
ended() { arrived || on oslo-1 status 2>&1 | grep -q 'gone on with other nodes' || ! kill -0 "${STARTED[0]}"; }
within 60 ended || untried "the old disk was not told"
within 5 arrived || shows "the old disk confirmed a save, was then superseded, and the fleet lacks the save"
holds
