#!/bin/bash
# Harm: lost data
# Needs: a script that saves slowly, by way of a backup with an unusual name
# Story: A vessel's edits follow two files that the office has renamed meanwhile. A directory takes the old name of one. The other is renamed again, a new
#   file takes its second name at once, and another its first. Both are then deleted unread, and the edits are only in the history. Breaks P4.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
for name in plan log; do must save "$B/$name" "as built"; done
settle
must lab cut skarv
for name in plan log; do must save "$S/$name" "$name at sea"; must mv "$B/$name" "$B/$name.1"; done
must lab heal
settle
must mkdir "$B/plan"
must save "$B/log" "next"
must mv "$B/log.1" "$B/log.2"
must cp "$B/log" "$B/log.1"
settle
must rm -f "$B/plan.1" "$B/log.2"
has_both() { grep -rqs "plan at sea" "$B" && grep -rqs "log at sea" "$B"; }
within 10 has_both || shows "an edit is in no file; there is only: $(grep -rhs "at sea" "$B")"
holds
