#!/bin/bash
# Harm: lost data
# Needs: one fault
# Story: As in samba-reconnect-forgets-stale-editor, but the machine connects again to another node of its site, as after a failover, or to the same after a reboot.
#   Bergen's version is then only in the history. Breaks P4 and P39.
# Cause: only the node through which a version was read knows of that, and only until its machine is started again.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv:3
B=$(mnt bergen-1)
must lab share skarv
client() { lab exec skarv smbclient "//10.42.2.$1/tree" -U root%root -c "$2"; }
for name in failover reboot; do must save "$B/$name" first; done
settle
echo "work of skarv" >"$T/edited"
must client 1 "get failover $T/loaded; get reboot $T/loaded"
for name in failover reboot; do must save "$B/$name" "bergen's $name"; done
settle
must lab kill skarv-1
must within 90 save "$(mnt skarv-2)/other" "there is a leader again"
must client 2 "put $T/edited failover"
# What a reboot takes.
must rm $(grep -laF "$(mnt skarv-1)" /run/hawser-editors/*)
must lab start skarv-1
must within 60 client 1 "ls reboot"
must client 1 "put $T/edited reboot"
settle
for name in failover reboot; do
    must grep -q "work of skarv" "$B/$name"
    grep -rq "bergen's $name" "$B" || shows "after a $name, bergen's version was replaced with no copy"
done
holds
