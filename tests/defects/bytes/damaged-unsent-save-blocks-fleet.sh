#!/bin/bash
# Harm: hang
# Needs: one fault
# Story: A vessel with one node saves a new version at sea, and a sector in the middle of it goes bad. Back in port `hawser wait` never returns ashore.
#   The office must go on with the earlier version, and say that the newer one is missing.
# Cause: a version that its author's rows had as landed was never doubted.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$S/survey.raw" first
settle; must lab cut skarv
must dd if=/dev/urandom of="$S/survey.raw" bs=1M count=4 conv=fsync
must on skarv-1 wait --readable --site skarv; must lab stop skarv
pack=$(find "$(data skarv-1)/content/packs" -type f -size +3M | head -n 1)
control || must dd if=/dev/urandom of="$pack" bs=512 seek=4096 count=1 conv=notrunc
beyond_parity "$(data skarv-1)"
must lab start skarv; must lab heal

on bergen-1 wait --allow-missing --timeout 60 || shows "hawser wait does not return at the primary, for a version that no site has whole"
control && holds
grep -q first "$B/survey.raw" || shows "the office does not show the earlier version"
on bergen-1 conflicts | grep -q lost-save || shows "no record says that a save is missing"
on skarv-1 wait --allow-missing --timeout 60 || shows "hawser wait does not return aboard"
holds
