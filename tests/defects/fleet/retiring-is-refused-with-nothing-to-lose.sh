#!/bin/bash
# Harm: wrong answer
# Needs: an administrator's command
# Story: While the primary is cut off, oslo deletes a drawing of its own, and skarv a survey that oslo has fetched. Skarv is then lost. Nothing would leave
#   with it, so `site retire skarv --yes` must work, and both files must still be restorable.
# Cause: the command refused whenever the primary lacked any old version, whoever had it.
. "$(dirname "$0")/../lib.sh"

sites bergen oslo skarv
B=$(mnt bergen-1) O=$(mnt oslo-1) S=$(mnt skarv-1)
for name in hull.dwg survey; do head -c 1M /dev/urandom >"$T/$name"; done
settle; must lab cut bergen
must cp "$T/hull.dwg" "$O/"; must cp "$T/survey" "$S/"
must within 60 cmp "$T/survey" "$O/survey"; must within 60 cmp "$T/hull.dwg" "$S/hull.dwg"
must rm "$O/hull.dwg" "$S/survey"
must within 60 test ! -e "$O/survey" -a ! -e "$S/hull.dwg"
must lab heal; settle
must lab kill skarv
on bergen-1 site retire skarv --yes >"$T/said" 2>&1 || shows "$(grep 'not been retired' "$T/said")"
for name in hull.dwg survey; do
    within 30 on bergen-1 restore "$B/$name" || shows "restoring $name fails"
    cmp "$T/$name" "$B/$name" || shows "$name cannot be restored"
done
holds
