#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: A vessel is retired while it is connected. It is not told: it goes on confirming saves, which reach no other site, and its status
#   does not say why. Only a rescue by hand brings them out. docs/fleet.md admits it. Breaks P1.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$S/hull.dwg" lines
settle
must on bergen-1 site retire skarv --yes
is_told() { on skarv-1 status | grep -qi retired; }
within 30 is_told
save "$S/survey" "a day's work" 2>/dev/null || holds "the save was refused"
within 15 grep -rq "a day's work" "$B" && holds
shows "the retired site confirmed a save that goes nowhere; its status $(is_told && echo says || echo does not say) that it is retired"
