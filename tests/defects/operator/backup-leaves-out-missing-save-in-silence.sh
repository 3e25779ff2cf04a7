#!/bin/bash
# Harm: wrong answer
# Promise: backups.md: a backup has "every save that had returned there", and a file that no node can read "is named and left out, and the command exits with 1".
# Needs: a pack that loses its end
# Story: A vessel saves a survey at sea, and backs up. The disk then loses most of the survey, and in port the version is listed as missing. The next backup drops it,
#   although that very place holds its bytes. `create`, `verify` and `restore` all exit 0 without a word, and last year's version comes out under its name.
#   The control leaves out the damage.
# Cause: crates/backup/src/create/copier.rs, `look_up`, passes over every `Need::Wanted` as still incoming, also a save of this site's own.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
must save "$(mnt skarv-1)/survey" "last year's"; settle
must lab cut skarv
head -c 1M /dev/urandom >"$T/survey"
must dd if="$T/survey" of="$(mnt skarv-1)/survey" bs=1M conv=fsync
must on skarv-1 backup create "$T/backups"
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

on skarv-1 backup create "$T/backups" || holds "the backup says that it lacks something"
must "$HAWSER" backup verify "$T/backups"
must "$HAWSER" backup restore "$T/backups" --to "$T/out"
cmp "$T/survey" "$T/out/survey" || shows "all exited 0, and the newest backup has '$(head -c 20 "$T/out/survey")' in place of the survey"
holds
