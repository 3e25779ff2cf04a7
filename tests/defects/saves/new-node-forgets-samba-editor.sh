#!/bin/bash
# Harm: lost data
# Needs: one fault
# Story: As in samba-failover-forgets-stale-editor, but the node that the machine comes to has been given a new disk since the drawing was loaded.
#   Bergen's version is then only in the history. Breaks P4 and P39.
# Cause: nodes passed on only what was read after a neighbour had joined.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv:3
B=$(mnt bergen-1)
must lab share skarv
client() { lab exec skarv smbclient "//10.42.2.$1/tree" -U root%root -c "$2"; }
must save "$B/drawing" first
settle
echo "work of skarv" >"$T/edited"
must client 1 "get drawing $T/loaded"
must save "$B/drawing" "work of bergen"
settle
must lab wipe skarv-2
must lab start skarv-2
must within 90 client 2 "ls drawing"
within 60 test -s "$(data skarv-2)/samba-editors"
must client 2 "put $T/edited drawing"
settle
must grep -q "work of skarv" "$B/drawing"
grep -rq "work of bergen" "$B" || shows "bergen's version was replaced with no copy"
holds
