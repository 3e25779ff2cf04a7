#!/bin/bash
# Harm: checks call sound what is not
# Promise: backups.md: "an old version that is damaged there, is named and left out, and the command exits with 1". P30.
# Needs: one bad sector in the last few megabytes that a node has stored, and two restarts
# Story: A sector of a deleted survey goes bad while the node is cleanly stopped. After a second restart `backup create` exits 0 without it, and says nothing.
#   The operator may then remove the older backups. The control restarts once, and the survey is named.
# Cause: even after a clean stop, crates/content/src/recover.rs leaves a list beyond the index's checkpoint out if a chunk of it is bad. It notes that only in
#   memory, in `orphans`. After the next start `was_found_broken` is false, so the version passes for one that the site never had.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must dd if=/dev/urandom of="$B/survey" bs=1M count=1 conv=fsync; settle
must rm "$B/survey"; settle
must lab stop bergen
must dd if=/dev/zero of="$(find "$(data bergen-1)/content/packs" -type f -size +900k | sort | tail -n 1)" bs=4096 seek=100 count=1 conv=notrunc
beyond_parity "$(data bergen-1)"
must lab start bergen
control || must lab restart bergen

on bergen-1 backup create "$T/backups" >"$T/said" 2>&1 &&
    shows "the backup exits 0 without the survey, and verify says: $(on bergen-1 verify --patience 1s 2>&1 | head -n 1)"
grep -q survey "$T/said" || untried "$(cat "$T/said")"
holds
