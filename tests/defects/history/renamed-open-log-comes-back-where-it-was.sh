#!/bin/bash
# Harm: a restore to a time leaves out a file that was there then, or puts it where it was not.
# Promise: P86; history.md, Back to a time
# Needs: plain use
# Story: A job keeps new logs open. One is rotated over an older log, one is moved to another folder, and one into a private folder, where it gets a secret.
#   All are deleted. Another site restores the folder to a time before that. Each is back in its first place, and the secret stays one.
#   In the control they are deleted where they were.
. "$(dirname "$0")/../lib.sh"

sites bergen oslo
B=$(mnt bergen-1) O=$(mnt oslo-1)
must mkdir "$B/p" "$B/archive"; must mkdir -m 700 "$B/private"
must save "$B/p/rotated.1" older
settle
exec 7>"$B/p/rotated" 8>"$B/p/moved" 9>"$B/p/hidden"
env echo depth >&7; env echo speed >&8; env echo course >&9
sleep 1; moment=$(date -u '+%F %T UTC'); sleep 3
control || { must mv "$B/p/rotated" "$B/p/rotated.1"; must mv "$B/p/moved" "$B/archive"; must mv "$B/p/hidden" "$B/private"; env echo secret >&9; }
must rm "$B"/*/*
exec 7>&- 8>&- 9>&-
settle
on oslo-1 restore "$O/p" --at "$moment" --yes >"$T/said" 2>&1
found=$(cd "$O" && grep -rm1 . -- * | LC_ALL=C sort | xargs)
[ "$found" = "p/hidden:course p/moved:speed p/rotated.1:older p/rotated:depth" ] || shows "the tree has $found: $(cat "$T/said")"
! as 7001 grep -rqs secret "$O/p" || shows "anybody can read the secret"
holds
