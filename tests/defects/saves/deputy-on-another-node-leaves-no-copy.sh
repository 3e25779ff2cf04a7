#!/bin/bash
# Harm: lost data
# Needs: a program that has other processes take unusual steps of its save
# Story: A script has read three lists, and a vessel's versions arrive. It has one removed on another node, and writes it anew. It has its new file renamed
#   twice to replace the second. It has the third emptied, and appends to it. It never saw the vessel's versions, and there are no copies. Breaks P4.
. "$(dirname "$0")/../lib.sh"

sites bergen:2 skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
lists="removed replaced emptied"
for list in $lists; do must save "$B/$list.txt" "as built"; done
settle
program script
must does script "os.chdir('$B')
for name in '$lists'.split(): open(name + '.txt').read()"
for list in $lists; do must save "$S/$list.txt" "$list at sea"; done
settle
must does script "assert not os.system('rm $(mnt bergen-2)/removed.txt && truncate -s 0 emptied.txt')"
settle
must does script "for name, mode in ('removed.txt', 'w'), ('new', 'w'), ('emptied.txt', 'a'):
    with open(name, mode) as file: file.write('edited ashore')
assert not os.system('mv new newer && mv newer replaced.txt'); os.chdir('/')"
settle
for list in $lists; do grep -qs "$list at sea" "$S"/* || missing+=" $list"; done
[ -z "${missing:-}" ] || shows "the vessel's version is in no file:$missing"
holds
