#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: A vessel at sea edits hull.dwg. Ashore a program saves the same drawing as AutoCAD does, but takes 6 s between its two renames. When the
#   link returns, the vessel's edit is in hull.bak with no record, and the next save deletes it. journal/stopwatch.md admits it. Breaks P1.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
autocad() {
    must save "$B/hull.tmp" "$1"
    must rm -f "$B/hull.bak"
    must mv "$B/hull.dwg" "$B/hull.bak"
    sleep "$2"
    must mv "$B/hull.tmp" "$B/hull.dwg"
}
must save "$B/hull.dwg" "as built"
settle
must lab cut skarv
must save "$S/hull.dwg" "three weeks of work at sea"
if control; then autocad "edited ashore" 0; else autocad "edited ashore" 6; fi
sleep 3
must lab heal
settle
was_in=$(cd "$B" && grep -l "at sea" -- *) records=$(on bergen-1 conflicts --json | grep -c '"kind"')
autocad "edited ashore again" 0
settle
grep -qs "at sea" "$S"/* || [ "$records" != 0 ] || shows "the vessel's edit went to $was_in with no record, and is now in no file"
holds
