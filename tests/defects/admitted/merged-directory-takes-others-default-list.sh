#!/bin/bash
# Harm: security
# Needs: one fault
# Story: Two sites each make `bids`. At one its default access list lets an outsider into every new file, and at the other it keeps all but the
#   owner out. They merge with no record, and the outsider reads what is then saved at the second site. Breaks P26, and docs/conflicts.md:
#   directories with "another mode, owner, group or access list" do not merge.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must lab settle; must lab cut skarv
must install -d -o 7001 -g 7001 "$B/bids" "$S/bids"
must setfacl -d -m u::rwx,g::-,o::- "$B/bids" "$S/bids"
control || must setfacl -d -m u:7002:r "$B/bids"
must touch "$S/bids/from-skarv"
sleep 3; must lab heal; settle
own=$(dirname "$(find "$S" -name from-skarv)")
must as 7001 sh -c 'echo secret >"$0/price"' "$own"
as 7002 grep -qs secret "$own/price" && ! on skarv-1 conflicts --json | grep -q bids && shows "the outsider reads the new file, and no conflict is listed"
holds
