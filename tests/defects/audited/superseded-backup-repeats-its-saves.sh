#!/bin/bash
# Harm: wrong answer
# Needs: a backup of a busy site, from before that site was reset
# Story: A vessel's disk is copied just after a new drawing was saved. The drawing is saved again, and the office hears of both. The vessel is
#   reset, and later restored from that copy. Its node is superseded, and delivers the first save a second time: every site gets a
#   conflict copy, though one program did it all. docs/site.md ("Changes that a backup has caught") admits it. Breaks P20.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$S/hull.dwg" first
! control || settle
must lab snapshot skarv backup
settle
must save "$S/hull.dwg" second
settle
must lab stop skarv
must "$HAWSER" reset --data "$(data skarv-1)"
must lab start skarv
settle
must lab roll-back skarv backup; must lab start skarv
is_superseded() { on skarv-1 status --json | grep -q superseded; }
must within 60 is_superseded
must within 60 grep -q "delivered what" "$(log skarv-1)"
must on skarv-1 recover --yes
must within 60 save "$S/note" back
settle; settle
[ "$(ls "$B" | xargs)" = "hull.dwg note" ] && grep -q second "$B/hull.dwg" || shows "the office has $(ls "$B" | xargs), and the drawing is the $(cat "$B/hull.dwg")"
holds
