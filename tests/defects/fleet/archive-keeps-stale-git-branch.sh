#!/bin/bash
# Harm: a commit leaves its branch at every site
# Promise: P2, P20
# Needs: a break in a slow link
# Story: during the break the office saves a large archive of something else, commits to a repository, and runs `git gc`. Afterwards the vessel has every new byte of the
#   repository, but still shows the deleted refs/heads/main, which overrules packed-refs. Its next commit builds on that, and main loses the office's for good.
#   In the control the large file is not named like an archive.
# Cause: a fix of git-gc-takes-vessels-own-commits, which was undone. The next one must pass this too.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "%s"\nlink = { rate_mbit = 2, round_trip_ms = 50 }\n' bergen skarv)
B=$(mnt bergen-1) S=$(mnt skarv-1) LARGE=photos.zip
control && LARGE=photos.mp4
commit() { save "$1/repo/$2" "$2" && git -C "$1/repo" add "$2" && git -C "$1/repo" -c user.name=kari -c user.email=kari@example.org commit -m "$2"; }
only_large_is_incoming() { test -e "$S/repo/last" && on skarv-1 status | grep "^Incoming.* in 1 file"; }

must git init -b main "$B/repo"
must commit "$B" first
settle
must lab cut skarv
must dd if=/dev/urandom of="$B/$LARGE" bs=1M count=6 conv=fsync
must commit "$B" office
must git -C "$B/repo" gc
sleep 2.5
must save "$B/repo/last" x
must lab heal skarv
must within 60 only_large_is_incoming
must commit "$S" vessel
settle
history=$(git -C "$B/repo" log --format=%s main | xargs)
[ "$history" = "vessel office first" ] || shows "the office's main has: $history"
holds
