#!/bin/bash
# Harm: lost data
# Promise: P38 (a retirement that would lose an old version is refused without --lose-history)
# Needs: two faults
# Story: As in retiring-drops-version-that-site-only-fetched, but Oslo, which has lost its disks, is not back when the vessel is retired.
#   In the control Oslo stays within reach.
# Cause: `lost_at` (crates/wan/src/fetch/history.rs) takes a member that is away to have what it saved.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen oslo skarv
B=$(mnt bergen-1) O=$(mnt oslo-1) S=$(mnt skarv-1)
head -c 1M /dev/urandom >"$T/survey"
settle
must lab stop bergen
must cp "$T/survey" "$O/survey"
must within 90 cmp "$T/survey" "$S/survey"
must rm "$O/survey"
must within 90 test ! -e "$S/survey"
must lab start bergen
settle
must lab stop skarv
control || must lab stop oslo
control || must lab wipe oslo
if ! on bergen-1 site retire skarv --yes >"$T/said" 2>&1; then
    ! control && grep -q lose-history "$T/said" && holds "the retirement is refused"
    untried "$(cat "$T/said")"
fi
control || must lab start oslo
within 20 on bergen-1 restore "$B/survey"
cmp -s "$T/survey" "$B/survey" || shows "the retirement exited 0, and the deleted survey is gone"
holds
