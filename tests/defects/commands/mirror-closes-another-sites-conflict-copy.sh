#!/bin/bash
# Harm: a user cannot read their own confirmed save, though nobody has changed any rights. Nothing tells of it.
# Promise: docs/moving-in.md: "People can work in Hawser meanwhile", and their version is a conflict copy. P71.
# Needs: a link that is down
# Story: At the old server a drawing is edited and moved out of a team's folder. A member of the team has saved it at sea meanwhile.
#   Their conflict copy gets mode 600, and is the drawing's owner's. In the control the folder is open to all.
# Cause: `close_for_move` logs a change of mode for the time being. That narrows the other site's concurrent version, which the later opening does not reach.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
pass() { on bergen-1 import "$T/old" --to old --mirror; }
must mkdir -p "$T/old/team"
control || must chmod 750 "$T/old/team"
must save "$T/old/team/hull" first
must chmod 664 "$T/old/team/hull"
must chown -R 7002:7000 "$T/old/team"
must pass
settle
must lab cut skarv
must as 7001 dd of="$S/old/team/hull" conv=fsync <<<vessel
must save "$T/old/team/hull" source
must mv "$T/old/team/hull" "$T/old/hull"
must pass
must on bergen-1 wait --site bergen
must lab heal skarv
settle
copies=("$S"/old/hull\ *)
must grep -qx vessel "${copies[0]}"
within 5 as 7001 cat "${copies[0]}" || shows "the copy has mode $(stat -c %a "${copies[0]}"), and its author cannot read it"
holds
