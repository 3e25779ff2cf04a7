#!/bin/bash
# Harm: lost data
# Promise: P38 (a retirement that would lose an old version is refused without --lose-history), P32.
# Needs: one fault
# Story: A survey was deleted, and a sector of it has gone bad at the primary, unnoticed. The vessel, which is connected, has a sound copy.
#   `site retire` exits 0 without fetching it, and the survey can no longer be restored.
# Cause: `history_lacked` asks the index, not the bytes. This is service/retiring-drops-only-sound-copy for old versions and deleted files.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv; B=$(mnt bergen-1) S=$(mnt skarv-1)
head -c 1M /dev/urandom >"$T/survey"; must cp "$T/survey" "$S/"; settle; must rm "$S/survey"; settle
packs=("$(data bergen-1)"/content/packs/*.pack)
control || must dd if=/dev/zero of="${packs[-1]}" bs=4096 seek=100 count=1 conv=notrunc
beyond_parity "$(data bergen-1)"
must on bergen-1 wait --site skarv
on bergen-1 site retire skarv --yes || holds "the retirement is refused"
must lab kill skarv
on bergen-1 restore "$B/survey"
cmp "$T/survey" "$B/survey" || shows "the retirement exited 0, and the deleted survey is gone"
holds
