#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: A removed directory held a drawing and its conflict copy. Only the drawing has been brought back so far, as by a restore that was interrupted.
#   It was suspected that restoring the directory then takes the copy for done.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir "$B/hulls"
must save "$B/hulls/hull.dwg" first
settle
must lab cut skarv
must save "$B/hulls/hull.dwg" "work of bergen"
must save "$S/hulls/hull.dwg" "work of skarv"
must lab heal
settle
must rm -r "$B/hulls"
must on bergen-1 restore "$B/hulls/hull.dwg"
must test "$(ls "$B/hulls")" = hull.dwg
must on bergen-1 restore "$B/hulls"
[ "$(cat "$B/hulls"/* | sort | xargs)" = "work of bergen work of skarv" ] || shows "the directory has: $(cat "$B/hulls"/* | xargs)"
holds
