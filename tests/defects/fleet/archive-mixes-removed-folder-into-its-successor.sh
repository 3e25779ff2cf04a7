#!/bin/bash
# Harm: a site shows a folder with a mixture of files that never were together
# Promise: P20; conflicts: "It goes at once if anything else wants its name or its folder's"
# Needs: a slow link
# Story: the office saves a large archive of something else. It then removes charts/, makes it again, and puts the new chart there. Until the archive has landed,
#   the vessel's charts/ has the withdrawn chart beside the new one. In the control the large file is not named like an archive.
# Cause: a fix of git-gc-takes-vessels-own-commits, which was undone. The next one must pass this too.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "%s"\nlink = { rate_mbit = 2, round_trip_ms = 50 }\n' bergen skarv)
B=$(mnt bergen-1) S=$(mnt skarv-1) LARGE=photos.zip
control && LARGE=photos.mp4
must mkdir "$B/charts"
must save "$B/charts/withdrawn.pdf" old
settle
must dd if=/dev/urandom of="$B/$LARGE" bs=1M count=30 conv=fsync
must rm -r "$B/charts"
must mkdir "$B/charts"
must save "$B/charts/valid.pdf" new
must within 30 test -e "$S/charts/valid.pdf"
within 15 test ! -e "$S/charts/withdrawn.pdf" || shows "the vessel's folder has $(ls -m "$S/charts")"
holds
