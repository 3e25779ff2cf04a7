#!/bin/bash
# Harm: hang
# Needs: two faults
# Story: An office's leader loses its way to other sites, and its two followers the path between them. Whichever node leads then, all three must
#   serve, and trade with the vessel. Later the path is mended, and the node that had relayed is paused: the other two must not depend on it.
# Cause: as in two-cuts-leave-leader-without-uplink, where it is left to chance which node leads at first.
. "$(dirname "$0")/../lib.sh"

sites bergen:3 skarv
must lab settle
middle=$(lab leader bergen) || untried "no leader"
read -r left right < <(printf '%s\n' bergen-{1,2,3} | grep -v "$middle" | xargs)
control || must lab cut "$left" "$right"
must lab cut "$middle" skarv

must save "$(mnt skarv-1)/from-vessel" soundings
head -c 3M /dev/urandom >"$T/hull"
has_arrived() { timeout 10 test -s "$(mnt "$1")/from-vessel"; }
within 60 has_arrived "$middle" || shows "after 60 s the vessel's save has not reached the office"
for node in bergen-{1,2,3}; do
    timeout 30 dd if="$T/hull" of="$(mnt $node)/from-$node" bs=1M conv=fsync status=none || shows "$node does not save"
    for reader in bergen-{1,2,3}; do
        timeout 30 cmp "$T/hull" "$(mnt $reader)/from-$node" || shows "$reader does not show the save of $node"
    done
    within 60 cmp "$T/hull" "$(mnt skarv-1)/from-$node" || shows "the save of $node has not reached the vessel"
done

must lab heal
must lab pause "$middle"
for node in "$left" "$right"; do
    SAVE_S=30 save "$(mnt "$node")/later" "$node" || shows "$node does not save while the former relay is paused"
done
must lab resume "$middle"
holds
