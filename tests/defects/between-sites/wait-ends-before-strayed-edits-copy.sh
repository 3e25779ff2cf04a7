#!/bin/bash
# Harm: wrong answer
# Promise: P17 (after `hawser wait`, what was saved before it is readable here)
# Needs: a slow program whose backups have an unusual name, and a partition
# Story: The vessel saves its drawings slowly, by way of NAME.previous, while the office edits them. Each of the office's edits arrives under
#   the backup's name, and is due a conflict copy beside the drawing. `hawser wait` aboard has succeeded, and the copy is not there yet.
#   In the control the script looks two seconds later.
# Cause: only a task that looks four times a second made those copies, and the wait knew nothing of them.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
program editor
for name in hull deck keel; do
    must save "$B/$name.dwg" "as built"
    settle
    must lab cut skarv
    must save "$B/$name.dwg" "the office's edit"
    must does editor "import time; os.chdir('$S'); open('$name.dwg').read()
with open('$name.tmp', 'w') as file: file.write('the edit at sea')
os.rename('$name.dwg', '$name.previous'); time.sleep(6); os.rename('$name.tmp', '$name.dwg'); os.chdir('/')"
    sleep 2.5
    must lab heal
    must on skarv-1 wait
    ! control || sleep 2
    grep -qs office "$S/$name ("*.dwg || shows "the wait has ended, and the office's edit of $name.dwg has no copy yet"
done
holds
