#!/bin/bash
# Harm: lost data
# Promise: fleet.md: if a save "is only partly damaged, that site goes on showing the rest of it". content.md: "A bad chunk costs only its own part of a file". P30, P116.
# Needs: one bad sector in the last few megabytes that a node has stored, and a restart
# Story: A vessel saves a survey and shuts down, and one sector of the survey goes bad. Once the link is back the whole file is gone aboard, though all its other
#   chunks are sound, and are nowhere else. `verify` says that every file is sound, and `site rescue` exits 0 without it. In the control 8 MB are saved after it.
# Cause: even after a clean stop, crates/content/src/recover.rs takes a list beyond the index's checkpoint for unfinished if a chunk of it is bad. Its root then is not stored, and
#   crates/site/src/bytes/missing.rs, `absent`, has the version lost instead of disowned.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
S=$(mnt skarv-1)
settle; must lab cut skarv
head -c 1M /dev/urandom >"$T/survey"
must dd if="$T/survey" of="$S/survey" bs=1M conv=fsync
control && must dd if=/dev/urandom of="$S/film" bs=1M count=8 conv=fsync
must lab stop skarv
must dd if=/dev/zero of="$(find "$(data skarv-1)/content/packs" -type f -size +900k | sort | tail -n 1)" bs=4096 seek=100 count=1 conv=notrunc
beyond_parity "$(data skarv-1)"
must lab start skarv; must lab heal
must on skarv-1 wait --allow-missing

cmp -i 800k "$T/survey" "$S/survey" && holds
on skarv-1 verify --patience 1s >/dev/null 2>&1; verified=$?
on skarv-1 site rescue "$T/rescued.tar" >/dev/null 2>&1
shows "one bad sector has cost all of the survey. The rescue exits with $?, and verify with $verified"
