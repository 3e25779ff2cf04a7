#!/bin/bash
# Harm: wrong answer
# Needs: three sites, and links that come and go
# Story: Two sites each copy the same template into a new group directory (mode 770) of one name. The vessel then renames its own to h-310,
#   while a program at Bergen, which shows the two as one, is writing the file. Afterwards h-310 is empty at every site, for good, and a
#   record says that two sites have moved the file, which nobody has.
# Cause: crates/tree/src/local/twins.rs puts the vessel's file in Bergen's directory, and the save's guard then keeps it there.
. "$(dirname "$0")/../lib.sh"

sites oslo bergen skarv
O=$(mnt oslo-1) B=$(mnt bergen-1) S=$(mnt skarv-1)
control && mode=775 || mode=770
must lab cut bergen oslo
must lab cut bergen skarv
for at in "$B" "$S"; do
    must mkdir -m $mode "$at/new"
    must save "$at/new/hull.dwg" template
done
must save "$S/first" x
must within 30 test -e "$O/new/hull.dwg" -a -e "$O/first"
must lab cut skarv oslo
must lab heal bergen oslo
must within 60 test -e "$B/first"
must mv "$S/new" "$S/h-310"
program editor
must does editor "file = os.open('$B/new/hull.dwg', os.O_WRONLY | os.O_TRUNC); os.write(file, b'one '); os.close(os.dup(file)); os.write(file, b'two ')"
must lab heal
must within 60 test -d "$B/h-310"
must does editor "os.write(file, b'three'); os.close(file)"
settle
[ -e "$S/h-310/hull.dwg" ] || shows "the vessel's h-310 is empty; $(on skarv-1 conflicts | head -n 2)"
holds "h-310/hull.dwg holds \"$(cat "$S/h-310/hull.dwg")\""
