#!/bin/bash
# Harm: needless conflict copies
# Needs: ordinary use
# Story: Two sites have appended to one log at once. A program keeps it open, syncs one line and leaves the next to be saved for it. That made a
#   third side, with the other site's lines and both of the program's.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/log" heading
settle
must lab cut skarv
echo bergen >>"$B/log"
echo skarv >>"$S/log"
is_committed() { on bergen-1 status "$B/log" | grep -q ': committed'; }
must within 60 is_committed
must lab heal
settle

beside python3 -c 'import os, signal, sys
log = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
os.write(log, b"synced\n")
os.fsync(log)
os.write(log, b"left\n")
signal.pause()' "$S/log"
must within 180 grep -rq left "$B"
settle
sides=$(for side in "$B"/log*; do xargs <"$side"; done | sort | paste -sd /)
[ "$sides" = "heading bergen/heading skarv synced left" ] || shows "the log and its copies have $sides"
holds
