#!/bin/bash
# Harm: lost data
# Promise: P38 (retiring a site loses nothing), P30, and P123 (two sites trade if both reach a third).
# Needs: one bad disk
# Story: The primary's disk has damaged a survey, and nothing has read it since. Only a vessel has a sound copy. While that is away, `site retire` must refuse.
#   Once it can be reached, if only through a third site, the command must mend the survey first. The control leaves out the damage.
# Cause: crates/wan/src/fetch/history.rs went by the index, looked only at old versions, and fetched only over a direct link.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen oslo skarv
head -c 1M /dev/urandom >"$T/survey"
must cp "$T/survey" "$(mnt skarv-1)/survey"
settle; must lab stop skarv
if ! control; then
    for site in bergen oslo; do
        must lab stop $site
        must python3 -c 'import glob, os, sys
for pack in glob.glob(sys.argv[1] + "/content/packs/*.pack"):
    f = os.open(pack, os.O_WRONLY)
    for at in range(8192, min(os.path.getsize(pack), 800_000) - 512, 65536): os.pwrite(f, bytes(512), at)' "$(data $site-1)"
        beyond_parity "$(data $site-1)"
    done
    must lab start bergen; must lab start oslo
    on bergen-1 site retire skarv --yes >"$T/said" 2>&1 && shows "the vessel was retired while it was away with the only sound copy"
    grep -q -- --lose-history "$T/said" || untried "$(cat "$T/said")"
fi
must lab cut bergen skarv; must lab start skarv
must within 120 on bergen-1 site retire skarv --yes
must lab wipe skarv
cmp -s "$T/survey" "$(mnt bergen-1)/survey" || shows "the only sound copy went with the vessel"
holds
