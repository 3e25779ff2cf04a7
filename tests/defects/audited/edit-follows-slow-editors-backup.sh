#!/bin/bash
# Harm: lost data
# Needs: a slow program whose backups have an unusual name or place
# Story: An editor moves the drawing that it has loaded to another directory, and takes seconds to fill the name. A vessel has edited the drawing
#   just before, and that version arrives meanwhile. It follows the move, and the editor deletes it as its own backup. Breaks P4.
#   The control's backup has a usual name.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
control && aside=hull.bak || aside=old/hull.dwg
must mkdir "$B/old"
must save "$B/hull.dwg" "as built"
settle
program cad
must does cad "os.chdir('$B'); open('hull.dwg').read()"
must lab cut skarv
must save "$S/hull.dwg" "three weeks of work at sea"
must does cad "with open('hull.tmp', 'w') as file: file.write('edited ashore')
os.rename('hull.dwg', '$aside')"
sleep 3
must lab heal
settle
must does cad "os.rename('hull.tmp', 'hull.dwg'); os.unlink('$aside'); os.chdir('/')"
settle
must within 60 grep -rq ashore "$S"
grep -rqs "at sea" "$S" || shows "the vessel's version is in no file"
holds
