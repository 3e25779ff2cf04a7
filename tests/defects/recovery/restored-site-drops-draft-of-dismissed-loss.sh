#!/bin/bash
# Harm: lost data
# Needs: a lost disk, and two backups of it that are restored in turn
# Story: A vessel's disk is copied just after a new drawing was saved. It is saved again, and the office hears of that, but the disk is lost before the bytes
#   arrive. The vessel is restored from an older copy, and somebody dismisses the record of the lost save. Then it is restored from the newer copy, to get
#   the drawing back. It takes the draft for one that the fleet has had, and drops it.
. "$(dirname "$0")/../lib.sh"
up <<TOML
[[site]]
name = "bergen"
[[site]]
name = "skarv"
link = { rate_mbit = 1, round_trip_ms = 50 }
TOML
S=$(mnt skarv-1) B=$(mnt bergen-1)
settle
must lab snapshot skarv older
# An open file stays a draft for as long as the backup takes.
program editor
must does editor "f = os.open('$S/hull.dwg', os.O_WRONLY | os.O_CREAT); os.close(os.dup(f)); os.write(f, b'confirmed'); os.close(os.dup(f))"
must lab snapshot skarv newer
# This takes the link over four minutes.
must does editor "os.write(f, os.urandom(32 << 20)); os.close(f)"
is_incoming() { on bergen-1 status --json | grep -q '"incoming_bytes": [1-9]'; }
must within 60 is_incoming
must lab roll-back skarv older; must lab start skarv
record() { on bergen-1 conflicts | grep -o 'id [0-9a-f]*'; }
must within 90 record
control || must on bergen-1 resolve --id "$(record | cut -c4-)" --dismiss
settle
must lab roll-back skarv newer; must lab start skarv
within 30 grep -rq confirmed "$B" || shows "the office lacks the save that only the backup had, and the vessel has [$(ls "$S")]"
holds
