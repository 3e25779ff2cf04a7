#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: An editor has loaded a drawing, and a vessel's version arrives. The editor saves as AutoCAD does, but takes 6 s between its two renames.
#   The version that it never saw is then only in hull.bak, with no record, and its next save deletes that.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/hull.dwg" "as built"
settle
program cad
must does cad "import time; os.chdir('$B'); open('hull.dwg').read()
def save(pause):
    with open('hull.tmp', 'w') as file: file.write('edited ashore')
    os.rename('hull.dwg', 'hull.bak'); time.sleep(pause); os.rename('hull.tmp', 'hull.dwg')"
must save "$S/hull.dwg" "three weeks of work at sea"
settle
must does cad "save($(control && echo 0 || echo 6)); save(0); os.chdir('/')"
settle
grep -qs "at sea" "$S"/* || shows "the vessel's version is in no file"
holds
