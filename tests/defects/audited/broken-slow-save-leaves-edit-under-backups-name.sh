#!/bin/bash
# Harm: a save is under the wrong name; nothing is lost
# Needs: a slow program whose backups have an unusual name, and one fault
# Story: The office saves a drawing slowly, by way of hull.previous. Its next save breaks off between the renames, so the drawing's name stays empty.
#   A vessel's concurrent edit then arrives, and gets no copy under the drawing's name. Breaks P4. In the control the second save ends too.
# Cause: crates/tree/src/local/astray.rs makes that copy only while the old name has a file.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/hull.dwg" "as built"
settle
must lab cut skarv
must save "$S/hull.dwg" "three weeks of work at sea"
program editor
must does editor "import time; os.chdir('$B'); open('hull.dwg').read()"
for save in first second; do
    must does editor "with open('hull.tmp', 'w') as file: file.write('$save')
os.rename('hull.dwg', 'hull.previous'); time.sleep(6)"
    if [ $save = first ] || control; then must does editor "os.rename('hull.tmp', 'hull.dwg')"; fi
done
must does editor "os.chdir('/')"
must lab heal
settle
has_copy() { grep -qs "at sea" "$S"/hull*.dwg; }
within 10 has_copy || shows "the vessel's version is only at: $(cd "$S" && grep -l "at sea" -- *)"
holds
