#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: A CAD program loads a drawing, and then the 17,000 parts of an assembly. A vessel's version of the drawing arrives. The program saves,
#   and that version, which it never saw, is replaced with no copy. docs/semantics.md admits a memory of 8,192 names. Breaks P4.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir "$T/parts"
must python3 -c "for n in range(17000): open(f'$T/parts/{n}', 'w').write(str(n))"
must on bergen-1 import "$T/parts" --to parts
must save "$B/hull.dwg" "as built"
settle
program cad
must does cad "open('$B/hull.dwg').read()"
control || must does cad "for n in range(17000): open(f'$B/parts/{n}').read()"
must save "$S/hull.dwg" "edited at sea"
must within 60 cmp "$S/hull.dwg" "$B/hull.dwg"
must does cad "with open('$B/hull.dwg', 'w') as file: file.write('edited ashore')"
settle
grep -qs "at sea" "$B"/hull* || shows "the vessel's version is in no file"
holds
