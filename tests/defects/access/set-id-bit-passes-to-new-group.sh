#!/bin/bash
# Harm: security: Ola's bytes are set-group-id for a group that he is not in, and nobody has asked for that
# Needs: one cut
# Story: Ola makes his own tool set-group-id at one site, while root gives it to another group at another site. It is played in both orders of commit.
#   On one machine the `chgrp` takes the bit away, as it does in the control, or else his `chmod` does not set it.
# Cause: changes of access limit each other only if one is to the owner (model/src/access_change.rs), and `Entrust` guards only against other versions.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
for name in ashore aboard; do must install -m 755 -o 1002 -g 1002 <(echo olas) "$B/$name"; done
settle
control || must lab cut skarv
must as 1002 chmod g+s "$B/ashore" "$S/aboard"
if control; then settle; fi
must chgrp 7001 "$S/ashore" "$B/aboard"
control || must lab heal skarv
settle
found=$(stat -c '%a:%g' {"$B","$S"}/{ashore,aboard} | xargs)
[[ "$found " != *"2755:7001 "* ]] || shows "the modes and groups are: $found"
holds
