#!/bin/bash
# Story: A backup that 0ec16ca0 made is sound, gives back every file, and rebuilds its site.
# shellcheck source=../../kept/lib.sh
. "$(dirname "$0")/../../kept/lib.sh"

unpack "${FORMAT:-56}" fleet bergen:3 oslo skarv havsul terna lomvi
has_all() { (cd "$1" && find . -type f -print0 | sort -z | xargs -0 md5sum) | diff - "$SHOWN/backup"; }
works "$HAWSER" backup verify "$T/kept/backup"
# One attribute is too large for ext4.
"$HAWSER" backup restore "$T/kept/backup" --to "$T/out" >"$T/said" 2>&1
! grep -vE '^(Restored |plain/attributes: user.large cannot be set|error: not all is there)' "$T/said" || shows "the restore complains"
works has_all "$T/out"

must rm -r "$(data bergen-1)"
works lab exec bergen-1 "$HAWSER" backup rebuild "$T/kept/backup" --data "$(data bergen-1)" --yes
open bergen-1
works has_all "$(mnt bergen-1)"
works on bergen-1 backup create "$T/kept/backup"
works "$HAWSER" backup verify "$T/kept/backup"
holds
