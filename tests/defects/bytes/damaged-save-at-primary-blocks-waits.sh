#!/bin/bash
# Harm: hang
# Needs: one fault
# Story: As damaged-unsent-save-blocks-fleet, but the sector goes bad at a primary with one node, before any other site has the save. `hawser wait` at the
#   vessel does not return until somebody saves the file again or deletes it.
# Cause: the primary takes back its word that it has a version only by ceasing to show it, and it does that only if the whole has gone.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1)
must save "$B/hull.dwg" first
settle; must lab cut skarv
must dd if=/dev/urandom of="$B/hull.dwg" bs=1M count=4 conv=fsync
must on bergen-1 wait --site bergen; must lab stop bergen
pack=$(find "$(data bergen-1)/content/packs" -type f -size +3M | head -n 1)
control || must dd if=/dev/urandom of="$pack" bs=512 seek=4096 count=1 conv=notrunc
beyond_parity "$(data bergen-1)"
must lab start bergen; must lab heal

on skarv-1 wait --allow-missing --timeout 40 || shows "hawser wait does not return aboard, for a version that no site has whole"
holds
