#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: Explorer has a private folder open. Another node, and then another site, adds, changes and removes things there, and it must hear of each.
#   Telling it must change nothing: a name that is made again at once stays, and a shell in a new directory keeps its place.
. "$(dirname "$0")/../lib.sh"

sites bergen:3 skarv
must mkdir -m 700 "$(mnt bergen-1)/project"
must chown 7002 "$(mnt bergen-1)/project"
as_service bergen-1
settle
must lab share bergen-1
beside "$HAWSER" lab exec bergen-2 stdbuf -oL smbclient //10.42.1.1/tree -U bob%bob -c 'notify project' >"$T/heard" 2>&1
is_watching() { mktemp -p "$(mnt bergen-1)/project" && grep -q tmp "$T/heard"; }
must within 60 is_watching
hears() { within 60 grep -qx "000$1 $2" "$T/heard" || shows "no action $1 for $2: $(cat "$T/heard")"; }

for node in bergen-2 skarv-1; do
    there=$(mnt $node)/project
    must save "$there/$node.dwg" one; hears 1 $node.dwg
    must mkdir "$there/$node"; hears 1 $node
    must chmod 700 "$there/$node"; hears 3 $node
    before=$(grep -cx "0003 $node.dwg" "$T/heard")
    has_heard_again() { [ "$(grep -cx "0003 $node.dwg" "$T/heard")" -gt "$before" ]; }
    must save "$there/$node.dwg" two
    within 60 has_heard_again || shows "a save at $node went untold"
    must mv "$there/$node.dwg" "$there/$node.new"; hears 2 $node.dwg; hears 1 $node.new
    must rmdir "$there/$node"; hears 2 $node
    [ "$(cat "$(mnt bergen-1)/project/$node.new")" = two ] || shows "telling of a file has changed it"
done

here=$(mnt bergen-1)/project there=$(mnt bergen-2)/project
for turn in $(seq 30); do
    rm -rf "$there/again" "$there/folder"
    must save "$there/again" "$turn"
    must mkdir "$there/folder"
    [ "$(cd "$here/folder" && sleep 0.05 && /bin/pwd)" = "$here/folder" ] || shows "a shell has lost its directory"
    [ "$(cat "$here/again")" = "$turn" ] || shows "a file that was made again is gone"
done
holds
