#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: An editor has loaded a drawing, and a vessel's version arrives. The editor saves by exchanging a temporary file with the drawing, and
#   removing the temporary name. The vessel's version, which it never saw, is in no file.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
program cad
for names in "new, old" "old, new"; do
    must save "$B/$names" "as built"
    settle
    must does cad "old, new = b'$B/$names', b'$B/temporary'; open(old).read()"
    must save "$S/$names" "at sea: $names"
    settle
    must does cad "import ctypes
with open(new, 'w') as file: file.write('edited ashore')
first, second = $names; assert ctypes.CDLL(None).renameat2(-100, first, -100, second, 2) == 0; os.unlink(new)"
    settle
    grep -qs "at sea: $names" "$S"/* || shows "after exchanging ($names) the vessel's version is in no file"
    grep -q ashore "$S/$names" || shows "the save has not got the name"
done
holds
