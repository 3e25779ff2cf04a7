#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: An editor has loaded a drawing, and a vessel's version arrives. The editor saves by moving that to another directory under its own name,
#   filling the name some seconds later, and deleting what it had moved. The version that it never saw is then only in the history. Breaks P4.
#   The control gives the moved file another name.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
control && aside=old/hull.bak || aside=old/hull.dwg
must mkdir "$B/old"
must save "$B/hull.dwg" "as built"
settle
program cad
must does cad "os.chdir('$B'); open('hull.dwg').read()"
must save "$S/hull.dwg" "three weeks of work at sea"
settle
must does cad "with open('hull.tmp', 'w') as file: file.write('edited ashore')
os.rename('hull.dwg', '$aside')"
must within 60 test -e "$S/$aside"
settle
must does cad "os.rename('hull.tmp', 'hull.dwg'); os.unlink('$aside'); os.chdir('/')"
settle
must within 60 grep -q ashore "$S/hull.dwg"
grep -rqs "at sea" "$S" || shows "the vessel's version is in no file"
holds
