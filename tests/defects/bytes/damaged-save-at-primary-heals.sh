#!/bin/bash
# Harm: hang
# Needs: one fault
# Story: A sector goes bad in a save at a primary with one node. The only other site that has it is off. A vessel that returns must show the
#   version before it, with a record, and the primary must still read the sound part. When the other site returns, all have the save and the record ends.
# Cause: see damaged-save-at-primary-blocks-waits.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv terne
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/hull.dwg" first
settle; must lab cut skarv
must save "$B/hull.dwg" second
must on bergen-1 wait --site bergen
must dd if=/dev/urandom of="$B/hull.dwg" bs=1M count=4 conv=fsync
whole=$(md5sum < "$B/hull.dwg") start=$(head -c 4096 "$B/hull.dwg" | md5sum)
must on terne-1 wait --site bergen; must lab stop terne; must lab stop bergen
pack=$(find "$(data bergen-1)/content/packs" -type f -size +3M | head -n 1)
control || must dd if=/dev/urandom of="$pack" bs=512 seek=4096 count=1 conv=notrunc
beyond_parity "$(data bergen-1)"
must lab heal; must lab start bergen

on skarv-1 wait --allow-missing --site bergen --timeout 60 || shows "hawser wait does not return aboard"
control && holds
grep -q second "$S/hull.dwg" || shows "the vessel does not show the version before"
on skarv-1 conflicts | grep -q lost-save || shows "no record says that a save is missing"
[ "$(head -c 4096 "$B/hull.dwg" | md5sum)" = "$start" ] || shows "the primary has given up the sound part"

must lab start terne
for node in bergen-1 skarv-1; do
    on "$node" wait --timeout 60 || shows "hawser wait does not succeed at $node once the bytes can be had"
    [ "$(md5sum < "$(mnt "$node")/hull.dwg")" = "$whole" ] || shows "$node does not have the save"
    on "$node" conflicts | grep -q lost-save && shows "the record stays open at $node"
done
holds
