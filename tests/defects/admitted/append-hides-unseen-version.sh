#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: A program reads a list, and a vessel's version arrives. The program appends a line, and later writes the whole list as it knows it. The
#   vessel's version, of which it never read a byte, is replaced with no copy. journal/open-files.md admits it. Breaks P4.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/parts.csv" "keel"
settle
program editor
must does editor "known = open('$B/parts.csv').read()"
must save "$S/parts.csv" "keel, and a rudder from the vessel"
settle
control || must does editor "with open('$B/parts.csv', 'a') as file: file.write('mast\n')"
settle
must does editor "with open('$B/parts.csv', 'w') as file: file.write(known + 'mast\n')"
settle
grep -qs rudder "$B"/* || shows "the vessel's version is in no file"
holds
