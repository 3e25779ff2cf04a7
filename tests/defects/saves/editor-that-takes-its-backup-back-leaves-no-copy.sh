#!/bin/bash
# Harm: lost data
# Needs: a slow program that gives up a save, and later saves again
# Story: An editor has read two drawings, and a vessel's versions arrive. It renames those to their backups, gives up after some seconds, and renames
#   them back. Later it saves, in place or by rename. It never saw the vessel's versions, and there were no copies of those. Breaks P4.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
for name in hull deck; do must save "$B/$name.dwg" "as built"; done
settle
program editor
must does editor "os.chdir('$B'); names = 'hull', 'deck'
for name in names: open(name + '.dwg').read()"
for name in hull deck; do must save "$S/$name.dwg" "work at sea"; done
settle
must does editor "for name in names: os.rename(name + '.dwg', name + '.bak')"
control || must within 60 test -e "$S/hull.bak" -a -e "$S/deck.bak"
must does editor "for name in names: os.rename(name + '.bak', name + '.dwg')"
settle
must does editor "for name in 'hull.dwg', 'new':
    with open(name, 'w') as file: file.write('edited ashore')
os.rename('new', 'deck.dwg'); os.chdir('/')"
settle
for name in hull deck; do
    grep -qs "at sea" "$S/$name"* || shows "the vessel's version of $name.dwg is in no file"
done
holds
