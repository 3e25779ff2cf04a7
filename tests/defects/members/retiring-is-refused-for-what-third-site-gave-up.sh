#!/bin/bash
# Harm: lost history, if a version that a full disk has given up is taken to be nowhere else.
# Promise: P38 (retiring a site after `wait`); fleet.md
# Needs: a disk that has been tight
# Story: As in retiring-is-refused-for-versions-site-never-had, but the tight disk is not the primary's. In the control the files are small.
# Cause: an acknowledgement shows what an absent site has, but nothing shows what it lacks.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(topology_of bergen skarv oslo; echo 'disk_mib = 300')
O=$(mnt oslo-1)
must on skarv-1 wait
must lab stop skarv
must lab cut oslo
size=50; control && size=1
for _ in $(seq 6); do
    must within 60 dd if=/dev/urandom of="$O/scratch" bs=1M count="$size" conv=fsync
done
must save "$O/scratch" last
must lab heal oslo
must on bergen-1 wait --site oslo --timeout 80
if control; then
    on bergen-1 site retire skarv --yes >"$T/said" 2>&1 || shows "$(grep error "$T/said")"
    holds
fi
on bergen-1 site retire skarv --yes >"$T/said" 2>&1 && shows "no site within reach has the old versions, and the vessel was retired without a question"
grep -q 'among them: an old version of scratch$' "$T/said" || shows "the refusal does not name just those versions: $(cat "$T/said")"
on bergen-1 site retire skarv --lose-history --yes >"$T/said" 2>&1 || shows "$(grep error "$T/said")"
holds
