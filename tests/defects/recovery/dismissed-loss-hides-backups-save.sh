#!/bin/bash
# Harm: lost data
# Needs: a lost disk, and a backup of it
# Story: A vessel's disk is copied just after a new drawing was saved. It is saved again, and the office hears of that, but the disk is lost before the bytes
#   arrive. The vessel is reset, and somebody dismisses the record of the lost save. Then the copy is started to get the drawing back. It says that it has delivered
#   its saves, but the office takes the draft for one that it has had.
. "$(dirname "$0")/../lib.sh"
up <<TOML
[[site]]
name = "bergen"
[[site]]
name = "skarv"
link = { rate_mbit = 1, round_trip_ms = 50 }
TOML
S=$(mnt skarv-1) B=$(mnt bergen-1)
# An open file stays a draft for as long as the backup takes.
program editor
must does editor "f = os.open('$S/hull.dwg', os.O_WRONLY | os.O_CREAT); os.close(os.dup(f)); os.write(f, b'confirmed'); os.close(os.dup(f))"
must lab snapshot skarv backup
# This takes the link over four minutes.
must does editor "os.write(f, os.urandom(32 << 20)); os.close(f)"
is_incoming() { on bergen-1 status --json | grep -q '"incoming_bytes": [1-9]'; }
must within 60 is_incoming
must lab kill skarv
must "$HAWSER" reset --data "$(data skarv-1)"
must lab start skarv
record() { on bergen-1 conflicts | grep -o 'id [0-9a-f]*'; }
must within 90 record
control || must on bergen-1 resolve --id "$(record | cut -c4-)" --dismiss
must lab roll-back skarv backup
launch skarv-1
within 60 grep -rq confirmed "$B" || shows "the office lacks the save that only the backup has"
holds
