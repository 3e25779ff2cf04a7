#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: Clients connect to Samba anew for each step. One that has read the newest version, saved it itself, or never read the file, makes no copy.
#   One that has read only an older version keeps the newer as a copy, though another user has read that, and though the node has been restarted.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1)
must lab share skarv
client() { must lab exec skarv smbclient //10.42.2.1/tree -U "$1%$1" -c "$2"; }
must install -d -m 777 "$B/hulls"
for name in reloaded unread stale; do must install -m 666 /etc/passwd "$B/hulls/$name"; done
settle
client alice "cd hulls; get reloaded $T/loaded; get stale $T/loaded"
for name in reloaded unread stale; do must save "$B/hulls/$name" "bergen's $name"; done
settle
client alice "cd hulls; get reloaded $T/loaded"
client bob "cd hulls; get stale $T/loaded"
must lab stop skarv
must lab start skarv
for round in 1 2; do
    echo "alice's work $round" >"$T/edited"
    client alice "cd hulls; put $T/edited reloaded; put $T/edited unread; put $T/edited stale"
    settle
done
grep -rq "bergen's stale" "$B" || shows "bergen's version was replaced, with no copy"
[ "$(ls "$B/hulls" | wc -l)" = 4 ] || shows "there are needless copies: $(ls -m "$B/hulls")"
holds
