#!/bin/bash
# Harm: lost data
# Needs: an old disk that is older than the retention, and a cut link
# Story: An office has replaced its only server, and a draft has since been deleted and forgotten. A backup of the old server is started while it can reach
#   no other site, and a user there moves the draft over the final drawing. It learns that it is superseded, and says that its saves have been delivered.
#   The fleet has deleted the final drawing, and has no draft to put in its place.
. "$(dirname "$0")/../lib.sh"

up <<TOML
[[site]]
name = "bergen"
[[site]]
name = "oslo"
spares = 1
TOML
B=$(mnt bergen-1) O=$(mnt oslo-1)
control || must on bergen-1 retention 0s --yes
for name in draft final; do must save "$B/$name" "the $name"; done
settle
must lab stop oslo-1; must lab snapshot oslo-1 alone; must lab start oslo-1
must lab start oslo-2
must on oslo-2 node remove 10.42.2.1:7400
must on oslo-2 wait
must rm "$B/draft"
settle
control || forget bergen
must lab roll-back oslo-1 alone
must lab cut oslo-1
launch oslo-1
must within 60 test -e "$O/draft"
must mv "$O/draft" "$O/final"
must lab heal

is_delivered() { on oslo-1 status | grep -q 'have been delivered'; }
within 90 is_delivered || untried "the old disk did not deliver"
within 10 grep -qx "the draft" "$B/final" || shows "the old disk says that all is delivered, and the fleet has only: $(ls "$B" | grep -v tick | xargs)"
holds
