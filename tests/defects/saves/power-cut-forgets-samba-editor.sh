#!/bin/bash
# Harm: lost data
# Promise: P4 (K20)
# Needs: one fault
# Story: A laptop loads a drawing through Samba, and bergen's version arrives. The vessel's only node then loses power. When it is back the laptop saves,
#   and bergen's version gets no copy. In the control the node is only killed.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "bergen"\n[[site]]\nname = "skarv"\ndisk_mib = 256\n')
B=$(mnt bergen-1) S=$(mnt skarv-1)
must lab share skarv
client() { lab exec skarv smbclient //10.42.2.1/tree -U root%root -c "$1"; }
must save "$B/hull.dwg" first
must save "$T/edited" "work of skarv"
settle
must client "get hull.dwg $T/loaded"
must save "$B/hull.dwg" "work of bergen"
settle
if control; then must lab kill skarv; else must lab power-loss skarv; fi
must lab start skarv
must within 60 grep -q "work of bergen" "$S/hull.dwg"
must within 60 client ls
must client "put $T/edited hull.dwg"
within 10 grep -rq "work of bergen" "$S" || shows "bergen's version was replaced, with no copy"
holds
