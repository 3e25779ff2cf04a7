#!/bin/bash
# Harm: security
# Needs: one fault
# Story: Kari's group may read her file, and so may a colleague, by an access list. While the link is down she removes the list at one
#   site, and lets the colleague write at the other. Neither lets the group write, but afterwards it has the list's mask. Breaks docs/security.md: "Permissions bind users".
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
for name in one two; do
    must save "$B/$name" secret
    must chown 7001:7000 "$B/$name"; must chmod 640 "$B/$name"; must setfacl -m u:7003:r "$B/$name"
done
settle
must lab cut skarv
must as 7001 setfacl -b "$B/one" "$S/two"
control || must as 7001 setfacl -m u:7003:rw "$S/one" "$B/two"
writable() { as 7002 find "$B" "$S" -type f -writable | grep .; }
writable && untried "the group could write all along"
sleep 3; must lab heal; settle
writable && shows "a member of the group may write"
holds
