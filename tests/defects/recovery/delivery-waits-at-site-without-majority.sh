#!/bin/bash
# Harm: unavailable
# Needs: an old disk, and an office that has lost two nodes of three
# Story: A vessel saves a file while it is cut off, and is then reset. Its old disk is started to deliver the file. It dials the primary first, which has no
#   majority just then, and waits there for minutes, although another office could take the file at once.
. "$(dirname "$0")/../lib.sh"

sites bergen:3 oslo skarv
must lab settle
must lab cut skarv
must save "$(mnt skarv-1)/survey" soundings
must lab stop skarv
must lab snapshot skarv old
must on skarv-1 reset
must lab heal; must lab start skarv
settle
control || { must lab kill bergen-2; must lab kill bergen-3; }
must lab roll-back skarv old; must lab start skarv
within 90 grep -q soundings "$(mnt oslo-1)/survey" || shows "the save has not been delivered to the office that is up"
holds
