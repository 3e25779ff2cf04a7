#!/bin/bash
# Harm: lost data
# Promise: P38 (a retirement that would lose an old version is refused without --lose-history)
# Needs: two faults
# Story: A vessel fetches Oslo's survey, which is deleted before the primary has it. Oslo loses its disks. The vessel is retired while
#   it is away, with the last copy. In the control Oslo keeps its disks.
# Cause: `has_sole_history` counts only what the absent site has saved itself.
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
if ! control; then
    must lab wipe oslo
    must lab start oslo
fi
must on bergen-1 wait --site oslo --timeout 80
if ! on bergen-1 site retire skarv --yes >"$T/said" 2>&1; then
    ! control && grep -q lose-history "$T/said" && holds "the retirement is refused"
    untried "$(cat "$T/said")"
fi
# A retirement makes all sites open their links anew.
within 20 on bergen-1 restore "$B/survey"
cmp -s "$T/survey" "$B/survey" || shows "the retirement exited 0, and the deleted survey is gone"
holds
