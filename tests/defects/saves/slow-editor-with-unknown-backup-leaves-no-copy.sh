#!/bin/bash
# Harm: lost data
# Needs: a program whose backups have an unusual name
# Story: An editor has loaded a drawing, and a vessel's version arrives. The editor renames that to hull.previous, which Hawser does not know as a
#   backup's name, and pauses before its second rename. The version that it never saw is then only in the backup, with no record, and its next save
#   replaces that. Breaks P4.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/hull.dwg" "as built"
settle
program cad
must does cad "os.chdir('$B'); open('hull.dwg').read()
def begin():
    with open('hull.tmp', 'w') as file: file.write('edited ashore')
    os.rename('hull.dwg', '$(control && echo hull.bak || echo hull.previous)')
def finish(): os.rename('hull.tmp', 'hull.dwg')"
must save "$S/hull.dwg" "three weeks of work at sea"
settle
must does cad "begin()"
settle
must does cad "finish(); begin(); finish(); os.chdir('/')"
settle
grep -qs "at sea" "$S"/* || shows "the vessel's version is in no file"
holds
