#!/bin/bash
# Harm: lost data
# Needs: one fault
# Story: An engineer loads a drawing. Their node's disk is replaced, and it joins its office again, while the editor stays open. A vessel's
#   version arrives, the engineer saves, and that version is replaced with no copy. Only the history has it. Breaks P4.
# Cause: what each process has read is kept in the node's data directory, and an empty or old one says nothing of it.
. "$(dirname "$0")/../lib.sh"

sites bergen:3 skarv
B=$(mnt bergen-2) S=$(mnt skarv-1)
must save "$B/hull.dwg" "as built"
settle
program cad
must does cad "text = open('$B/hull.dwg').read()"
sleep 1
if control; then must lab kill bergen-2; else must lab wipe bergen-2; fi
must lab start bergen-2
must save "$S/hull.dwg" "three weeks of work at sea"
settle
does cad "with open('$B/hull.dwg', 'w') as file: file.write(text + 'edited ashore')" || holds "the save was refused"
settle
grep -qs "at sea" "$S"/* || shows "the vessel's version is in no file"
holds
