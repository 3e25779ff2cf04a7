#!/bin/bash
# Harm: lost data
# Needs: a node that forgets what a program has read, and the retention to pass
# Story: An editor loads a drawing, and a vessel's version arrives. Its node loses all memory of who has read what, as when its table overflows.
#   The editor saves. The vessel's version had only a record that ended with the history. It must be kept.
. "$(dirname "$0")/../lib.sh"
sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/hull.dwg" "as built"
settle
program cad
must does cad "open('$B/hull.dwg').read()"
must sed -i "s/as built/at sea/" "$S/hull.dwg"
settle
must rm "$(grep -laF "$B" /run/hawser-editors/* 2>/dev/null)"
must lab restart bergen-1
must within 60 does cad "with open('$B/hull.dwg', 'w') as file: file.write('edited')"
must on bergen-1 retention 0s --yes
settle
forget bergen skarv
[ "$(kept_unread skarv-1 "$S/hull.dwg")" = "at sea" ] || shows "the vessel's version is gone: $(on skarv-1 unread --all) $(on skarv-1 history "$S/hull.dwg")"
holds
