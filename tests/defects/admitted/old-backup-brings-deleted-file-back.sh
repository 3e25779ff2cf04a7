#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: A vessel is backed up at rest. A drawing is then deleted and another saved over, and the retention passes. The vessel is restored. The deleted
#   drawing must stay gone, and there must be no copy and no alarm (P20, P28).
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must on bergen-1 retention 2s --yes
must lab cut skarv
must save "$S/gone.dwg" hull; must save "$S/kept.dwg" first
sleep 3
must lab snapshot skarv backup
must lab heal; settle
must rm "$B/gone.dwg"; must save "$B/kept.dwg" second
settle
forget bergen skarv; forget bergen skarv
must lab roll-back skarv backup; must lab start skarv
settle
found=$(cd "$B" && grep -rH . --exclude='tick-*' | xargs)
[ "$found" = kept.dwg:second ] || shows "the tree holds $found"
holds
