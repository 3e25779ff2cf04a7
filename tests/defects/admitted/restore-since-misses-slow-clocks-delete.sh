#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: A vessel whose clock is a day slow deletes two reports, one its own. Seconds later `hawser restore --since 1h` at the office succeeds,
#   and brings back only the office's. Breaks P32.
. "$(dirname "$0")/../lib.sh"

up <<TOML
adjustable_clocks = true
[[site]]
name = "bergen"
[[site]]
name = "skarv"
TOML
B=$(mnt bergen-1)/reports S=$(mnt skarv-1)/reports
control || must lab clock skarv -- -86400
must mkdir "$B"
must save "$B/office.txt" report
settle
must save "$S/vessel.txt" report
settle
must rm "$S/office.txt" "$S/vessel.txt"
settle

must on bergen-1 restore "$B" --since 1h
[ -e "$B/office.txt" ] && [ -e "$B/vessel.txt" ] || shows "two files were deleted seconds ago, and the restore brought back only: $(ls "$B")"
holds
