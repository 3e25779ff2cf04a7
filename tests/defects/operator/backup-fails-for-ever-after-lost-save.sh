#!/bin/bash
# Harm: every later backup of the site fails, and nothing that the operator can do ends it
# Promise: fleet.md, "Missing versions": you may save over the file, and `hawser resolve --dismiss` closes the record. backups.md: exit 1 names what is left out.
# Needs: a pack that loses its end, once
# Story: A vessel loses one unsent save. The surveyor saves the survey again, and the administrator dismisses the record. No conflict or alarm is left, and
#   `verify` passes. Yet every `backup create` there exits 1 from then on, and says that the site has lost the survey's "newest save", which it has just
#   backed up. So does `backup restore`. A nightly job is red for good, which hides the next real failure. The control leaves out the damage.
# Cause: crates/tree/src/view/findings.rs, `own_lost_saves`, lists all that is `sought`. A missing version is never given up, also when its record is closed.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
S=$(mnt skarv-1)
must save "$S/survey" "last year's"; settle
must lab cut skarv
must dd if=/dev/urandom of="$S/survey" bs=1M count=1 conv=fsync
must lab stop skarv
packs=("$(data skarv-1)"/content/packs/*.pack)
if [ -n "${ONE_SECTOR:-}" ]; then
    control || must dd if=/dev/zero of="${packs[-1]}" bs=4096 seek=100 count=1 conv=notrunc
    beyond_parity "$(data skarv-1)"
else
    control || must truncate -s 400K "${packs[-1]}"
fi
must lab start skarv; must lab heal
must on skarv-1 wait --allow-missing

has_record() { on skarv-1 conflicts | grep -q lost-save; }
control || must within 30 has_record
must save "$S/survey" "done again"; settle
if has_record; then must on skarv-1 resolve "$S/survey" --dismiss; settle; fi
has_record && untried "the record is still open"
must on skarv-1 verify --patience 1s

on skarv-1 backup create "$T/backups" >"$T/said" 2>&1 || shows "the survey was saved again and its record dismissed, and the backup fails: $(cat "$T/said")"
"$HAWSER" backup restore "$T/backups" --to "$T/out" >"$T/said" 2>&1 || shows "the restore fails: $(cat "$T/said")"
holds
