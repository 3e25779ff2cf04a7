#!/bin/bash
# Harm: lost data
# Needs: a retention that is shorter than a save
# Story: The retention is 0 s. An editor has loaded a drawing, and a vessel's version arrives. The editor deletes that, and the fleet forgets
#   it before the editor has made the file anew. The version that it never saw is in no file. Breaks P4.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
control || must on bergen-1 retention 0s --yes
must save "$B/hull.dwg" "as built"
settle
program cad
must does cad "os.chdir('$B'); open('hull.dwg').read()
def begin():
    with open('hull.tmp', 'w') as file: file.write('edited ashore')
    os.unlink('hull.dwg')
def finish(): os.rename('hull.tmp', 'hull.dwg')"
must save "$S/hull.dwg" "three weeks of work at sea"
settle
must does cad "begin()"
settle
control || forget bergen skarv
must does cad "finish(); os.chdir('/')"
settle
grep -qs "at sea" "$S"/* || shows "the vessel's version is in no file"
holds
