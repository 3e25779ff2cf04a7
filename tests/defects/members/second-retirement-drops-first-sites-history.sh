#!/bin/bash
# Harm: lost data
# Promise: P38 (a retirement that would lose an old version is refused without --lose-history)
# Needs: two retirements
# Story: Skarv is lost, and is retired without a refusal, since Oslo has fetched its deleted survey. Oslo is then retired while it is away,
#   with the last copy. In the control Oslo is running.
# Cause: `has_sole_history` counts only what the absent site has saved itself.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen oslo skarv
B=$(mnt bergen-1) O=$(mnt oslo-1) S=$(mnt skarv-1)
head -c 1M /dev/urandom >"$T/survey"
settle
must lab stop bergen
must cp "$T/survey" "$S/survey"
must within 90 cmp "$T/survey" "$O/survey"
must rm "$S/survey"
must within 90 test ! -e "$O/survey"
must lab start bergen
settle
must lab kill skarv
must within 90 on bergen-1 site retire skarv --yes
control || must lab stop oslo
if ! on bergen-1 site retire oslo --yes >"$T/said" 2>&1; then
    control || must lab start oslo
    must within 90 on bergen-1 site retire oslo --yes
fi
within 20 on bergen-1 restore "$B/survey"
cmp -s "$T/survey" "$B/survey" || shows "both retirements exited 0, and the deleted survey is gone"
holds
