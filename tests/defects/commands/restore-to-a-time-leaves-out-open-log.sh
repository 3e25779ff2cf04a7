#!/bin/bash
# Harm: a wrong answer. `restore --at` exits with 0, names nothing as left out, and a file that was there at that time is not back.
# Promise: P32, P86; `restore --at` "undoes names, places, bytes and attributes, names what it leaves out"
# Needs: plain use, one site
# Story: A job runs as `job >track.csv`, and its children save lines. Some time later the folder is deleted. A restore to a time between
#   the two brings the folder back without the file. One that the job had rewritten comes back with the bytes from before the job.
#   In the control the job has ended by that time.
# Cause: crates/tree/src/local/last_save.rs, `bury`, logs the save as made in the second of its delete, and crates/past goes by that date.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must mkdir "$B/survey"
exec 3>"$B/survey/track.csv"
env echo line >&3
control && exec 3>&-
sleep 5
moment=$(date -u '+%F %T UTC')
must grep -q line "$B/survey/track.csv"
sleep 4
must rm -r "$B/survey"
exec 3>&-
settle
on bergen-1 restore "$B/survey" --at "$moment" --yes >"$T/said" 2>&1 || { grep -q track.csv "$T/said" && holds "it is named"; untried "$(cat "$T/said")"; }
grep -qs line "$B/survey/track.csv" || shows "the restore succeeded, and track.csv is not back"
holds
