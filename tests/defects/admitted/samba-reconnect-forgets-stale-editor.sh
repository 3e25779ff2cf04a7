#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: A client machine loads a drawing through Samba, and its connection ends, as an idle one does. Bergen's version arrives. The machine connects
#   again and saves its own, without having read bergen's, which is then only in the history. docs/windows.md admits it. Breaks P4 and P39.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1)
must lab share skarv
client() { lab exec skarv smbclient //10.42.2.1/tree -U root%root "$@"; }
must save "$B/hull.dwg" first
settle
echo "work of skarv" >"$T/edited"
arrive="echo work of bergen >$B/hull.dwg && sleep 2.5 && $HAWSER lab settle"
if control; then
    printf '%s\n' "get hull.dwg $T/loaded" "!$arrive" "put $T/edited hull.dwg" | must client
else
    must client -c "get hull.dwg $T/loaded"
    must sh -c "$arrive"
    must client -c "put $T/edited hull.dwg"
fi
settle
must grep -q "work of skarv" "$B/hull.dwg"
grep -rq "work of bergen" "$B" || shows "bergen's version was replaced, with no copy"
holds
