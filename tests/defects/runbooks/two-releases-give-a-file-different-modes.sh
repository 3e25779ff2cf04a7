#!/bin/bash
# Harm: wrong answer, and security: one site keeps a set-group-id bit that the other has taken away
# Promise: P16, P18, P234
# Needs: one site that has been upgraded beside one of 0.3.0, and a cut
# Story: Ola makes his own tool set-group-id at one site, while root gives it to another group at the other. Once they meet, the sites show different modes.
#   They still do after the upgrade is finished and the level raised. In the control both sites are upgraded first.
# Cause: `Entrust` and a change of group have come to do something else, at every level (`limit_for` and `limit_for_new_group` in rules/src/apply.rs).
#   So each release makes its own tree of one log.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
# shellcheck source=tests/defects/runbooks/releases.bash
. "$(dirname "$0")/releases.bash"

sites_of_last_release bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
upgrade bergen-1
if control; then upgrade skarv-1; fi
for name in ashore aboard; do must install -m 755 -o 1002 -g 1002 <(echo olas) "$B/$name"; done
settle
must lab cut skarv
must as 1002 chmod g+s "$B/ashore" "$S/aboard"
must chgrp 7001 "$S/ashore" "$B/aboard"
must lab heal skarv

# `lab settle` would wait for equal trees.
for node in skarv-1 bergen-1 skarv-1; do ON_S=300 must on $node wait; done
modes() { stat -c '%a:%g' "$1"/{ashore,aboard} | xargs; }
[ "$(modes "$B")" = "$(modes "$S")" ] || shows "bergen has $(modes "$B"), and skarv $(modes "$S")"
holds
