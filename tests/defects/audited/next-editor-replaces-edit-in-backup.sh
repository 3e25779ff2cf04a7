#!/bin/bash
# Harm: lost data
# Needs: a slow program whose backups have an unusual name
# Story: An editor renames a drawing to hull.previous, and takes seconds to fill the name. A vessel's concurrent edit arrives after that, and follows the
#   backup, with no record. The next editor, another process, puts its own backup there. The edit is then only in the history. Breaks P4.
#   The control's backup has a usual name.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
control && aside=hull.bak || aside=hull.previous
edit() {
    must python3 -c "import os, time
os.chdir('$B'); open('hull.dwg').read()
with open('hull.tmp', 'w') as file: file.write('$1')
os.rename('hull.dwg', '$aside'); time.sleep($2); os.rename('hull.tmp', 'hull.dwg')"
}
must save "$B/hull.dwg" "as built"
settle
must lab cut skarv
must save "$S/hull.dwg" "three weeks of work at sea"
edit "edited ashore" 6
must lab heal
settle
edit "edited again" 0
settle
must within 60 grep -rq again "$S"
grep -rqs "at sea" "$S" || shows "the vessel's version is in no file"
holds
