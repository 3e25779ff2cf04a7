#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: A program has mapped a file and read it. Its node is cut off, and a new version is saved on another node. For as long as the cut lasts, the
#   mapping shows the old one, where a `read` would wait. Breaks P8.
# Cause: the node has pages dropped only when it hears of a change.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
must save "$(mnt bergen-2)/survey" "draught 4.2 m"
program viewer
must does viewer "pages = mmap.mmap(os.open('$(mnt bergen-3)/survey', os.O_RDONLY), 0, prot=mmap.PROT_READ); pages[:]"
control || must lab cut bergen-3
is_down() { on bergen-2 status --json | grep -q '"down"'; }
control || must within 60 is_down
must sh -c "echo 'draught 5.7 m' | dd of='$(mnt bergen-2)/survey' conv=notrunc,fsync"
heal_soon() { sleep 3; lab heal; }
beside heal_soon >/dev/null 2>&1
does viewer "assert b'5.7' in pages[:]" || shows "the mapping has the old version"
holds
