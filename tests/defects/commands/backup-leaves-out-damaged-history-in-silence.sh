#!/bin/bash
# Harm: wrong answer
# Promise: backups.md: a backup holds the site with "its history", and what no node can read "is named and left out, and the command exits with 1". P146.
# Needs: one fault
# Story: A drawing was deleted by mistake, and a sector of it goes bad at the office. The vessel has a sound copy. `backup create` leaves the drawing out,
#   says nothing and exits 0, and `backup verify` calls the backup sound. A site that is rebuilt from it lists the drawing, and cannot restore it.
# Cause: crates/backup/src/create/copier.rs, copy_all, counts as lacking only what View::path_of knows, which is no old version and no deleted file.
#   With `lacking` 0, later backups of an unchanged tree take that manifest over, also once the site has repaired the bytes.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv; B=$(mnt bergen-1)
head -c 1M /dev/urandom >"$T/hull"; must cp "$T/hull" "$B/hull"; settle; must rm "$B/hull"; settle
must lab stop bergen
packs=("$(data bergen-1)"/content/packs/*.pack)
control || must dd if=/dev/zero of="${packs[-1]}" bs=4096 seek=100 count=1 conv=notrunc
beyond_parity "$(data bergen-1)"
must lab start bergen
on bergen-1 backup create "$T/backups" || holds "the backup says that it lacks something"
"$HAWSER" backup verify "$T/backups" || holds "verify says that it lacks something"

must lab stop skarv; must lab stop bergen; rm -r "$(data bergen-1)"
must lab exec bergen-1 "$HAWSER" backup rebuild "$T/backups" --data "$(data bergen-1)" --yes
launch bergen-1; must within 60 on bergen-1 status
on bergen-1 restore "$B/hull"
cmp "$T/hull" "$B/hull" || shows "create and verify exited 0, and the backup lacks the deleted drawing"
holds
