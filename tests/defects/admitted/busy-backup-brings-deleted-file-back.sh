#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: A vessel's disk is copied just after a drawing was renamed. The drawing is renamed again, and then deleted, and the office hears of it
#   all. The vessel is restored from that copy, and makes the first rename a second time: the drawing is back at every site, or has a record of a
#   conflict that never was. docs/site.md ("Disks") admits it. Breaks P20.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$S/a.dwg" hull
settle
must mv "$S/a.dwg" "$S/b.dwg"
! control || settle
must lab snapshot skarv backup
must rm "$S/b.dwg"
settle
must lab roll-back skarv backup; must lab start skarv
settle; settle
[ -z "$(ls "$B")" ] || shows "the deleted drawing is back, as $(ls "$B")"
on bergen-1 conflicts --json | grep -q '"kind"' && shows "a conflict is listed, though one program did it all"
holds
