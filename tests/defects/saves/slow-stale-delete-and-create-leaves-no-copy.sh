#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: An editor has loaded a drawing, and a vessel's version arrives. The editor saves by deleting the file, and is slow to make it anew.
#   The version that it never saw is then only in the history. Breaks P4.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/hull.dwg" "as built"
settle
program cad
must does cad "open('$B/hull.dwg').read()"
must save "$S/hull.dwg" "three weeks of work at sea"
settle
control || { must does cad "os.unlink('$B/hull.dwg')"; settle; }
must does cad "with open('$B/hull.dwg', 'w') as file: file.write('edited ashore')"
settle
grep -qs "edited ashore" "$S/hull.dwg" || shows "the editor's save does not have the name"
grep -qs "at sea" "$S"/* || shows "the vessel's version is in no file"
holds
