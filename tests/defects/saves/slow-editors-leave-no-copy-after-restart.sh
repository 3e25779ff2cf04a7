#!/bin/bash
# Harm: lost data
# Needs: a retention that is shorter than a save, and one fault
# Story: An editor has loaded five drawings, and a vessel's versions arrive. It begins to save each in another way. The fleet forgets what was deleted,
#   and the editor's node restarts. It then finishes, and clears up. Each version that it never saw must be in one conflict copy. Breaks P4.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
ways="deleted moved swapped overwritten bundle/part"
must on bergen-1 retention 0s --yes
must mkdir "$B/old" "$B/bundle"
for way in $ways; do must save "$B/$way" "as built"; done
settle
program cad
must does cad "def at(name): return '$B/' + name
def write(name):
    with open(at(name), 'w') as file: file.write('edited ashore')
for way in '$ways'.split(): open(at(way)).read()"
for way in $ways; do must save "$S/$way" "$way at sea"; done
settle
must does cad "write('next'); write('twin')
for way in 'deleted', 'overwritten', 'bundle/part': os.unlink(at(way))
os.rmdir(at('bundle'))
os.rename(at('moved'), at('old/moved')); os.unlink(at('old/moved'))"
must save "$B/overwritten" "a colleague's"
settle
forget bergen skarv
must lab restart bergen-1
must does cad "write('deleted'); write('overwritten'); os.rename(at('next'), at('moved'))
os.mkdir(at('bundle')); write('bundle/part')
assert ctypes.CDLL(None).renameat2(-100, at('twin').encode(), -100, at('swapped').encode(), 2) == 0
os.unlink(at('twin'))"
settle
for way in $ways; do
    must grep -q ashore "$S/$way"
    [ "$(grep -rl "$way at sea" "$S" | wc -l)" = 1 ] && grep -qs "$way at sea" "$S/$way (conflict"* || wrong+=" $way"
done
[ -z "${wrong:-}" ] || shows "these are not in one copy each:$wrong"
holds
