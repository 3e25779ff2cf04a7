#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: A vessel's disk is copied between the two renames of a save, which then ends and is committed. The vessel is restored from that copy at sea,
#   and starts twice before it reaches the office. It repeats the first rename, which takes the new drawing to its backup's name at every site.
#   journal/lost-saves.md admitted it. Breaks P2.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1) backup=${BACKUP:-plan.dwg~}
must save "$S/plan.dwg" first
settle
must save "$S/temporary" second
must mv "$S/plan.dwg" "$S/$backup"
must lab snapshot skarv backup
must mv "$S/temporary" "$S/plan.dwg"
settle
must lab cut skarv
must lab roll-back skarv backup
must lab start skarv
sleep 3
must lab restart skarv
must lab heal
settle; settle
grep -qs second "$B/plan.dwg" || shows "the drawing has lost its name: $(cd "$B" && grep . * | xargs -d '\n')"
holds
