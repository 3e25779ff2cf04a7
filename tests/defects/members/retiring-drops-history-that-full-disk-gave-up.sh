#!/bin/bash
# Harm: lost data
# Promise: P38 (a retirement that would lose an old version is refused without --lose-history)
# Needs: a full disk, and a site that is retired while it is away
# Story: A vessel fetches the primary's survey, which is then deleted. The primary's disk fills, and gives the survey up. The vessel is retired while it is away,
#   with the last copy.
# Cause: crates/wan/src/fetch/history.rs counted no version that its author's full disk had let go.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up <<'END'
[[site]]
name = "bergen"
disk_mib = 256
[[site]]
name = "skarv"
END
must dd if=/dev/urandom of="$(mnt bergen-1)/survey" bs=1M count=1 iflag=fullblock conv=fsync; settle
pack=$(find "$(data bergen-1)/content/packs" -name '*.pack' -size +900k)
must rm "$(mnt bergen-1)/survey"; settle
must lab stop skarv
must fallocate -l $(($(df -B1 --output=avail "$(data bergen-1)" | tail -n 1) - (24 << 20))) "$(data bergen-1)/../filler"
must within 90 test ! -e "$pack"
must rm "$(data bergen-1)/../filler"

on bergen-1 site retire skarv --yes >"$T/said" 2>&1 && shows "the vessel had the last copy of the survey, and was retired without a question"
grep -q "an old version of survey" "$T/said" || untried "$(cat "$T/said")"
holds
