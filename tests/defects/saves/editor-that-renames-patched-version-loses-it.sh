#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: An editor has loaded some drawings, and a vessel's versions arrive. Before it saves over each, it renames the file away and back. If a
#   colleague has patched the file, before that or in between, the vessel's work is then only in the history. So it is after two exchanges. Breaks P4.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
WAYS="before between round swapped known"
program cad
must does cad "os.chdir('$B')"
for way in $WAYS spare other; do must does cad "open('$way', 'w').write('as built'); open('$way').read()"; done
settle
for way in $WAYS; do must save "$S/$way" "work at sea"; done
settle
patch() { must sh -c 'echo note >>"$0"' "$B/$1"; }
patch before
must does cad "os.rename('before', 'a'); os.rename('a', 'before')"
must does cad "os.rename('between', 'b')"; patch b; must does cad "os.rename('b', 'between')"
must does cad "os.rename('round', 'c'); os.rename('c', 'd'); os.rename('d', 'round')"
must does cad "for _ in 1, 2: assert ctypes.CDLL(None).renameat2(-100, b'swapped', -100, b'spare', 2) == 0"
must does cad "os.rename('known', 'other'); os.rename('other', 'known')"
settle
for way in $WAYS; do
    must does cad "with open('$way', 'w') as file: file.write('edited ashore')"
    grep -qs "at sea" "$B/$way"* || lost+=" $way"
done
[ -z "${lost:-}" ] || shows "the vessel's work is in no file, after:$lost"
holds
