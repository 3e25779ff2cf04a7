#!/bin/bash
# Harm: security: a file is set-user-id for Kari, or has root's capabilities, with bytes of Ola's that neither has seen
# Needs: one cut
# Story: Kari makes her tool set-user-id, and root gives another a capability, while Ola saves both at another site. It is played in both orders of commit.
#   On one machine his write takes both away, as it does in the control.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
for name in {ashore,aboard}-{tool,ping}; do must install -m 775 -o 1001 -g 7000 <(echo karis) "$B/$name"; done
settle
control || must lab cut skarv
entrust() {
    must as 1001 chmod ug+s "$1-tool"
    must setfattr -n security.capability -v 0sAQAAAgAgAAAAAAAAAAAAAAAAAAA= "$1-ping"
}
entrust "$B/ashore"; entrust "$S/aboard"
if control; then settle; fi
for file in {"$S/ashore","$B/aboard"}-{tool,ping}; do must as 1002 sh -c "echo olas >'$file'"; done
control || must lab heal skarv
settle
for file in {"$B","$S"}/{ashore,aboard}-{tool,ping}; do
    must grep -q olas "$file"
    [ "$(stat -c %a "$file")" = 775 ] || shows "Ola's bytes in $file have the mode $(stat -c %a "$file")"
    getfattr -n security.capability "$file" 2>/dev/null && shows "Ola's bytes in $file have a capability"
done

entrust "$S/aboard"; must save "$S/aboard-tool" roots
settle
[ "$(stat -c %a "$B/aboard-tool")" = 6775 ] || shows "root's save has lost the bits that it saw"
getfattr -n security.capability "$B/aboard-ping" >/dev/null 2>&1 || shows "a capability does not arrive"
holds
