#!/bin/bash
# Harm: a wrong answer. `restore --at` brings back bytes that had been replaced by then, and passes over a file in silence.
# Promise: P32, P86
# Needs: plain use, one site
# Story: A job has rewritten one file, and goes on adding to a new one. It keeps both open until their folder is deleted.
#   The folder is restored to a time while the job ran. In the control the job closes them.
# Cause: their last saves were dated by their deletes.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must mkdir "$B/survey"
must save "$B/survey/plan" before
settle
exec 3>"$B/survey/plan" 4>"$B/survey/track"
env echo during >&3
env echo first >&4
control && exec 3>&- 4>&-
sleep 5
moment=$(date -u '+%F %T UTC')
sleep 2
control || env echo second >&4
must rm -r "$B/survey"
exec 3>&- 4>&-
settle
on bergen-1 restore "$B/survey" --at "$moment" --yes >"$T/said" 2>&1
[ "$(cat "$B"/survey/plan*)" = during ] || shows "the plan reads: $(cat "$B"/survey/plan*)"
grep -qs first "$B/survey/track" || shows "the track is not back"
! grep -q second "$B/survey/track" || grep -q 'track: .*version of that time' "$T/said" || shows "the track has a later line, and is not named"
holds
