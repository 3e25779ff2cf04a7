#!/bin/bash
# Harm: a restore to a time exits 0 without a file that was there then, and does not name it.
# Promise: P86; history.md ("A new file that stayed open until it was deleted comes back as it was last saved")
# Needs: plain use
# Story: A job keeps a new log open. It is rotated, and later deleted. The folder is restored to a time before the rotation.
#   In the control it is not rotated.
# Cause: crates/tree/src/local/last_save.rs, `bury`, dates the file by when it came to its last name.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must mkdir "$B/p"
settle
exec 7>"$B/p/job.log"
env echo sounding >&7
sleep 3; moment=$(date -u '+%F %T UTC'); sleep 3
control || must mv "$B/p/job.log" "$B/p/job.log.1"
must rm "$B"/p/job.log*
exec 7>&-
settle
on bergen-1 restore "$B/p" --at "$moment" --yes >"$T/said" 2>&1
grep -q job.log "$T/said" || shows "the log is neither back nor named: $(tail -n 1 "$T/said")"
holds
