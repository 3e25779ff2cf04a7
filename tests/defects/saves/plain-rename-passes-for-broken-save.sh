#!/bin/bash
# Harm: wrong answer
# Promise: P69, P76
# Needs: plain use
# Story: A program has read a drawing, and has saved a backup of something else, in another folder. Later it renumbers the drawing. A vessel edits that meanwhile.
#   The edit follows the rename, but also comes back under the old number, as a conflict copy. In the control the other file is not called .bak.
# Cause: crates/fs/src/editors/successors.rs takes the last file that a process made for the drawing's next version, wherever it is and however old,
#   if its name has "tmp" in it or ends like a backup's. Behind Samba, one process is a whole machine.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1) other=budget.bak
! control || other=budget.txt
must mkdir "$B/hulls" "$B/accounts"
must save "$B/hulls/A-100.dwg" "as built"
program clerk
must does clerk "open('$B/hulls/A-100.dwg').read()
with open('$B/accounts/$other', 'w') as file: file.write('figures')"
settle
must lab cut skarv
must save "$S/hulls/A-100.dwg" "at sea"
must does clerk "os.rename('$B/hulls/A-100.dwg', '$B/hulls/B-200.dwg')"
sleep 3
must lab heal skarv
settle; settle
must grep -q "at sea" "$B/hulls/B-200.dwg"
names=$(find "$B/hulls" -type f -printf '%f; ')
[ "$names" = "B-200.dwg; " ] || shows "a rename and an edit left $names"
holds
