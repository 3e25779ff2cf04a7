#!/bin/bash
# Harm: wrong answer
# Needs: a backup of a busy site
# Story: A vessel's disk is copied while a new drawing is open. The drawing is closed and deleted, much other work follows, and the office has it all. The vessel is restored
#   from that copy with its link up. It hears of its own saves a little before it hears that the office holds their bytes, takes them for lost, and so sends the
#   drawing a second time. Breaks P20.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
program editor
must does editor "f = os.open('$S/hull.dwg', os.O_WRONLY | os.O_CREAT); os.close(os.dup(f)); os.write(f, b'first'); os.close(os.dup(f))"
must lab snapshot skarv backup
must does editor "os.close(f)"
settle
must rm "$S/hull.dwg"
must lab cut skarv
mkdir "$T/work"
python3 -c 'import os, sys
for n in range(6000): open(f"{sys.argv[1]}/{os.urandom(16).hex()}", "w").write(str(n))' "$T/work"
must on skarv-1 import "$T/work" --to work
must lab heal
settle
must lab reshape skarv --rate-mbit 0.5 --round-trip-ms 300
must lab roll-back skarv backup; must lab start skarv
settle
[ ! -e "$B/hull.dwg" ] || shows "the deleted drawing is back"
holds
