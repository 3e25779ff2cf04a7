#!/bin/bash
# Harm: lost data
# Needs: a cut link
# Story: A vessel and the office each make hull.dwg, the vessel after much other work. It hears of the office's first, and its own becomes the copy.
#   Its editor loads the office's. The office removes that, not knowing of the copy, which so gets the name back. The editor saves, and the
#   vessel's drawing, which that save was not made from, is in no file. Breaks P4.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
settle
must lab cut skarv
control || for day in 1 2 3 4 5 6; do must save "$S/log-$day" "calm"; sleep 2.5; done
must save "$S/hull.dwg" "drawn at sea"
must save "$B/hull.dwg" "drawn ashore"
sleep 3
must on bergen-1 bundle export "$T/bundle"
must on skarv-1 bundle apply "$T/bundle"
must within 30 grep -q ashore "$S/hull.dwg"
program cad
must does cad "open('$S/hull.dwg').read()"
must rm "$B/hull.dwg"
sleep 3
must lab heal
settle
must grep -q "at sea" "$S/hull.dwg"
must does cad "with open('$S/hull.dwg', 'w') as file: file.write('edited')"
settle
grep -qs "at sea" "$S"/* || shows "the vessel's drawing is in no file: $(ls "$S" | xargs)"
holds
