#!/bin/bash
# Harm: security
# Needs: one fault
# Story: Kari cleans her private file ashore. Afterwards, root gives it to Ola on a vessel that is cut off. The vessel cannot tell this from a file that
#   nobody has touched, so he may read the old bytes there, as docs/limits.md says. Once it has heard of her save he must get only the clean ones, and none from the history.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must install -m 600 -o 7001 <(echo SECRET) "$B/offer"
settle
control || must lab cut skarv
must save "$B/offer" clean
control && settle
must chown 7002 "$S/offer"
reads_secret() { as 7002 grep -qs SECRET "$1/offer"; }
control && reads_secret "$S" && shows "Ola reads the old bytes at a site that has the new ones"
reads_secret "$B" && shows "Ola reads the old bytes ashore"
control || must lab heal skarv
settle
must install -m 755 "$HAWSER" "$T/hawser"
for node in bergen-1 skarv-1; do
    top=$(mnt $node)
    [ "$(as 7002 cat "$top/offer")" = clean ] || shows "Ola does not get the clean bytes at $node"
    old=$(on $node history "$top/offer" --json | sed -n 's/.*"id": "\(.*\)".*/\1/p' | while read -r id; do
        on $node history "$top/offer" --cat "$id" | grep -q SECRET && echo "$id"
    done)
    [ -n "$old" ] || untried "root finds no old version at $node"
    for id in $old; do
        as 7002 "$T/hawser" history "$top/offer" --cat "$id" 2>/dev/null | grep -q SECRET && shows "Ola gets the old bytes from the history at $node"
    done
done
holds
