#!/bin/bash
# Harm: lost data
# Needs: a program that has other processes take unusual steps of its save
# Story: Relatives of deputy-on-another-node-leaves-no-copy, in which the script has started none of those processes. Each must leave one copy, or if a process on another node
#   puts the script's file in place, a lasting record. Breaks P4.
#   What the script does not write again stays deleted, and what somebody has read and replaced stays replaced.
. "$(dirname "$0")/../lib.sh"

sites bergen:2 skarv
B=$(mnt bergen-1) B2=$(mnt bergen-2) S=$(mnt skarv-1)
lists="moved emptied emptied-here updated renamed-over renamed-here removed-and-renamed"
for list in $lists deleted superseded; do must save "$B/$list.txt" "as built"; done
settle
program script
must does script "os.chdir('$B')
for name in '$lists deleted superseded'.split(): open(name + '.txt').read()"
for list in $lists deleted superseded; do must save "$S/$list.txt" "$list at sea"; done
settle
must mv "$B2/moved.txt" "$B2/aside"
must rm "$B2/removed-and-renamed.txt" "$B2/deleted.txt"
must truncate -s 0 "$B2/emptied.txt" "$B/emptied-here.txt" "$B/updated.txt"
program other
must does other "open('$B2/superseded.txt').read(); os.unlink('$B2/superseded.txt')
with open('$B2/superseded.txt', 'w') as file: file.write('built on')"
settle
must does script "modes = {'emptied.txt': 'a', 'emptied-here.txt': 'a+', 'updated.txt': 'r+'}
for name in [*modes, 'moved.txt', 'superseded.txt', 'one', 'two', 'three']:
    with open(name, modes.get(name, 'w')) as file: file.write('edited ashore')
os.rename('two', 'second'); os.chdir('/')"
must rm "$B2/aside"
must mv "$B2/one" "$B2/renamed-over.txt"
must mv "$B/second" "$B/renamed-here.txt"
must mv "$B2/three" "$B2/removed-and-renamed.txt"
settle
for list in $lists; do
    copies=$(grep -lsx "$list at sea" "$S"/* | wc -l) records=$(kept_unread skarv-1 "$S/$list.txt" | grep -cx "$list at sea")
    case $list in renamed-over | removed-and-renamed) expected="0 1" ;; *) expected="1 0" ;; esac
    grep -q ashore "$S/$list.txt" && [ "$copies $records" = "$expected" ] || missing+=" $list"
done
[ -z "${missing:-}" ] || shows "not one copy or record each of the vessel's versions:$missing"
! grep -qs "deleted at sea" "$S"/* || shows "a deleted list is back"
! grep -qs "superseded at sea" "$S"/* || shows "a version that another program had read and replaced is back"
holds "$(ls "$S" | wc -l) files"
