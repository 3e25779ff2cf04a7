#!/bin/bash
# Harm: lost data
# Needs: two faults
# Story: A Windows machine loads a drawing through one node while another is down. The first node is then restarted, and the machine saves through the
#   other, which is back. Bergen's version is then only in the history. Breaks P4 and P39.
# Cause: only the node that was read told its neighbours, from a queue in its memory.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv:3
B=$(mnt bergen-1)
must lab share skarv
client() { lab exec skarv smbclient "//10.42.2.$1/tree" -U root%root -c "$2"; }
must save "$B/drawing" first
settle
echo "work of skarv" >"$T/edited"
must lab stop skarv-2
must within 60 save "$(mnt skarv-3)/without-skarv-2" x
must client 1 "get drawing $T/loaded"
must within 60 test -s "$(data skarv-3)/samba-editors"
must lab stop skarv-1
beside lab start skarv-1
must lab start skarv-2
must save "$B/drawing" "work of bergen"
must within 90 grep -q "work of bergen" "$(mnt skarv-2)/drawing"
must within 90 client 2 "ls drawing"
within 20 test -s "$(data skarv-2)/samba-editors"
must client 2 "put $T/edited drawing"
must within 90 grep -rq "work of skarv" "$B"
within 20 grep -rq "work of bergen" "$B" && grep -rq "work of bergen" "$(mnt skarv-2)" || shows "bergen's version was replaced with no copy"
holds
