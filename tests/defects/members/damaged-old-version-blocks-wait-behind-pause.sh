#!/bin/bash
# Harm: hang
# Promise: P17 and P18 (`wait` ends once all that was saved is committed and readable here).
# Needs: one bad sector, and a pause or a spent budget
# Story: A sector of a deleted survey has gone bad aboard, and the vessel's link is paused. `verify` says that every file is sound, and nothing is incoming.
#   Yet `hawser wait` waits for "1 damaged file(s)" for as long as the rule lasts. The control has no bad sector.
# Cause: `gaps_after` (crates/wan/src/fetch/inherit.rs) calls a damaged old version `Gap::Damaged` too, so `await_repairs` waits for history.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv; B=$(mnt bergen-1)
must dd if=/dev/urandom of="$B/survey" bs=1M count=1 conv=fsync; settle
must rm "$B/survey"; must on bergen-1 link skarv --pause; settle
packs=("$(data skarv-1)"/content/packs/*.pack)
control || must dd if=/dev/zero of="${packs[-1]}" bs=4096 seek=100 count=1 conv=notrunc
beyond_parity "$(data skarv-1)"
on skarv-1 verify --patience 1s >"$T/verified" 2>&1
! grep -q '^damaged:' "$T/verified" || untried "a file in the tree is damaged"
on skarv-1 wait --site bergen --timeout 20 >"$T/said" 2>&1 || shows "$(grep error "$T/said")"
holds
