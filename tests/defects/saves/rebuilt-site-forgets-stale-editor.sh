#!/bin/bash
# Harm: lost data
# Needs: one fault
# Story: An editor on a vessel has loaded two drawings. The vessel loses its only disk and is rebuilt, which gives their directory another inode number.
#   The editor saves both. The office has revised one meanwhile, and that version is in no file. The other must get no copy. Breaks P4.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
# The directory gets its inode number between those of these two sets. A rebuilt site numbers one site's objects after the other's.
must mkdir "$B"/earlier-{1..20}
settle
must mkdir "$S/project"
must mkdir "$B"/later-{1..20}
must save "$S/project/hull.dwg" "as built"
must save "$S/project/deck.dwg" "as built"
settle
program cad
must does cad "names = ['$S/project/hull.dwg', '$S/project/deck.dwg']; [open(name).read() for name in names]"
must save "$B/project/hull.dwg" "revised ashore"
settle
before=$(stat -c %i "$S/project")
must lab wipe skarv-1
must lab start skarv-1
must within 60 grep -q ashore "$S/project/hull.dwg"
settle
must test "$(stat -c %i "$S/project")" != "$before"
must does cad "for name in names:
    with open(name, 'w') as file: file.write('edited')"
settle
grep -rqs ashore "$B" || shows "the office's drawing is in no file"
[ "$(ls "$B/project" | wc -l)" = 3 ] || shows "there is a needless copy: $(ls "$B/project" | xargs)"
holds
