#!/bin/bash
# Harm: hang
# Needs: one fault
# Story: A vessel with one node saves a new version at sea, and a disk check then loses the pack that held it. Back in port the file gives EIO aboard,
#   and `hawser wait` never returns ashore. docs/promises.md: "A version whose only bytes were lost is abandoned, and holds nobody up".
# Cause: a version that its author's rows had as landed was never doubted.
# Remedy: same root as recover-without-the-bytes-holds-up-the-fleet.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
S=$(mnt skarv-1) packs=$(data skarv-1)/content/packs
for name in first second; do head -c 2M /dev/urandom >"$T/$name"; done
must dd if="$T/first" of="$S/survey.raw" bs=1M conv=fsync
must lab settle
must lab cut skarv
must lab stop skarv; must lab start skarv
before=$(ls "$packs")
must dd if="$T/second" of="$S/survey.raw" bs=1M conv=fsync
sleep 3
must lab stop skarv
control || for pack in "$packs"/*; do grep -qxF "${pack##*/}" <<<"$before" || rm "$pack"; done
must lab start skarv
must lab heal
cat "$S/survey.raw" >/dev/null
on skarv-1 verify --patience 5s

on bergen-1 wait --allow-missing --timeout 50 || shows "hawser wait does not return at the primary, for a version that no site has"
within 15 timeout 10 cmp "$(mnt bergen-1)/survey.raw" "$S/survey.raw" || shows "the two sites do not read the same file"
holds "both sites read the same version"
