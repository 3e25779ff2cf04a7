#!/bin/bash
# Harm: lost data
# Promise: a save outlasts a damaged disk (K10).
# Needs: a site of one node, a save that has not left it, and one bad sector
# Story: A vessel that is cut off saves a survey, and its node is killed. One sector of the survey goes bad. It must read well, `verify` must pass, and after
#   a second bad sector beside the first, and the loss of the index, the office must still get all of it.
# Cause: a chunk had one record, and nothing to mend it with. crates/content/src/parity.rs is the cure.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
S=$(mnt skarv-1)
must lab settle; must lab cut skarv
head -c 1M /dev/urandom >"$T/survey"
must dd if="$T/survey" of="$S/survey" bs=1M conv=fsync
must lab kill skarv
pack=$(find "$(data skarv-1)/content/packs" -type f -size +900k)
lose_sector() { control || must dd if=/dev/zero of="$pack" bs=4096 seek="$1" count=1 conv=notrunc,fsync; }

lose_sector 100
must lab start skarv
timeout 60 cmp "$T/survey" "$S/survey" || shows "one bad sector has cost a part of the survey"
on skarv-1 verify --patience 1s >"$T/verified" 2>&1 || shows "verify fails: $(cat "$T/verified")"

must lab stop skarv
lose_sector 101
must rm -r "$(data skarv-1)/content/index"
must lab start skarv; must lab heal
must on skarv-1 wait --allow-missing
within 60 cmp "$T/survey" "$(mnt bergen-1)/survey" || shows "what had been mended was not stored again, and a second bad sector has cost it"
holds
