#!/bin/bash
# Upgrades a running fleet from $HAWSER_LAST, which is 7106f08, to $HAWSER, in every order of its three sites or in the one given.
# Each site has saves that no other has at every step, and the new command line is used on the old nodes.
if [ $# = 0 ]; then
    for order in bergen,oslo,skarv bergen,skarv,oslo oslo,bergen,skarv oslo,skarv,bergen skarv,bergen,oslo skarv,oslo,bergen; do "$0" $order || exit; done
    exit
fi
NEW=$(realpath "${HAWSER:?}") HAWSER=${HAWSER_LAST:?}
. "$(dirname "$0")/../defects/lib.sh"
. "$(dirname "$0")/../defects/backups/backups.bash"

HAWSER=$NEW
up --hawser "$HAWSER_LAST" < <(topology_of bergen:3 oslo skarv)
B=$(mnt bergen-1)
must furnish "$B"; settle
must rm "$B/private/tender"; settle

for command in status "status --json" "status $B/hulls" "conflicts --json" "history $B/private" "node list" retention "wait --timeout 60" "invite --site tromso"; do
    # shellcheck disable=SC2086
    works on bergen-2 $command
done
fails_with "earlier release" on bergen-2 backup create "$T/backup"

step=0
for upgraded in ${1//,/ } none; do
    step=$((step + 1))
    for site in bergen oslo skarv; do
        head -c 300k /dev/urandom >"$T/$site-$step"
        works cp "$T/$site-$step" "$(mnt $site-1)/"
    done
    [ "$upgraded" != none ] || break
    must lab install "$upgraded" "$NEW"; works lab stop "$upgraded"; works lab start "$upgraded"
    sleep 8
done

sleep 2.5; works lab settle
for node in bergen-{1,2,3} oslo-1 skarv-1; do
    for file in {bergen,oslo,skarv}-{1,2,3,4}; do works cmp "$T/$file" "$(mnt "$node")/$file"; done
    works diff -r --no-dereference -x pipe "$B" "$(mnt "$node")"
    on "$node" status --json | python3 -c 'import json, sys; s = json.load(sys.stdin)
sys.exit(bool(s["alarms"] or s["open_conflicts"] or not all(peer["release"] for peer in s["peers"])))' || shows "$(on "$node" status)"
done
works on bergen-1 restore "$B/private/tender"
works lab stop skarv
fails_with "newer Hawser" timeout 20 "$HAWSER_LAST" reset --data "$(data skarv-1)"
holds "$1"
