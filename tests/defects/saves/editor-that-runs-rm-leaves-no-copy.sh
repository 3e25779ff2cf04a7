#!/bin/bash
# Harm: lost data
# Needs: a program that has another process remove the old file
# Story: A script has read a list, and a vessel's version arrives. The script runs `rm` on it, works for some seconds, and then writes the list anew
#   itself. It never saw the vessel's version, and there is no copy of that. Breaks P4.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/parts.txt" "as built"
settle
program script
must does script "os.chdir('$B'); open('parts.txt').read()"
must save "$S/parts.txt" "three weeks of work at sea"
settle
must does script "$(control && echo "os.unlink('parts.txt')" || echo "os.system('rm parts.txt')")"
settle
must does script "with open('parts.txt', 'w') as file: file.write('edited ashore')
os.chdir('/')"
settle
grep -qs "at sea" "$S"/* || shows "the vessel's version is in no file"
holds
