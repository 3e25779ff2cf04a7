#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: A vessel saves over a drawing and deletes others while it is away, so those versions never leave it. It comes home, and is retired after
#   `hawser wait`. They are in the history, and cannot be restored. Each site has a node down, which must not hold the retirement up.
. "$(dirname "$0")/../lib.sh"

sites bergen:3 skarv:3
B=$(mnt bergen-1) S=$(mnt skarv-1)
settle; must lab cut skarv
must mkdir "$S/sheets"
for i in $(seq 100); do must save "$S/sheets/$i" "sheet $i"; done
must save "$S/hull.dwg" first
must on skarv-1 wait --site skarv --readable
must save "$S/hull.dwg" second; must rm -r "$S/sheets"
must on skarv-1 wait --site skarv --readable
must lab heal; settle
must lab stop bergen-3; must lab stop skarv-3
must on bergen-1 wait --site skarv --timeout 60
must on bergen-1 site retire skarv --yes
must lab kill skarv

first=$(on bergen-2 history "$(mnt bergen-2)/hull.dwg" | awk 'END { print $1 }')
[ "$(ON_S=30 on bergen-2 history "$(mnt bergen-2)/hull.dwg" --cat "$first")" = first ] || shows "the first version of hull.dwg is gone"
on bergen-1 restore "$B/sheets" && [ "$(cat "$B"/sheets/* | sort -u | wc -l)" = 100 ] && holds
shows "the deleted sheets cannot be restored"
