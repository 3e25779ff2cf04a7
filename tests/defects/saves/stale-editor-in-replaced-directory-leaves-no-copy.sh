#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: An editor on a vessel loads project/hull.dwg. The office moves that directory aside, and puts another in its place, with a newer drawing.
#   The editor saves by the same path, and the office's drawing, which it has not seen, is in no file. Breaks P4.
# Cause: crates/fs/src/editors/mod.rs knows what a program has read by the directory's inode and the name.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir "$B/project"
must save "$B/project/hull.dwg" "first draft"
settle
program cad
must does cad "open('$S/project/hull.dwg').read()"
control || { must mv "$B/project" "$B/project.old"; must mkdir "$B/project"; }
must save "$B/project/hull.dwg" "revised ashore"
settle
must grep -q ashore "$S/project/hull.dwg"
must does cad "with open('$S/project/hull.dwg', 'w') as file: file.write('edited')"
settle
grep -rqs ashore "$S" || shows "the office's drawing is in no file"
holds
