#!/bin/bash
# Harm: needless conflict copies
# Needs: ordinary use
# Story: Two sites each append a line to one file, again and again, each time before the other's has arrived. That left a conflict copy for each
#   round. Here a shell does it, a program that syncs every line, and a Windows machine. A log that is emptied and begun anew must not get its old lines back.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv:3
B=$(mnt bergen-1) S=$(mnt skarv-2)
must lab share bergen-1; must lab share skarv-2
for log in shell synced windows turns renewed; do must save "$B/$log.csv" heading; done
: >"$B/empty.csv"
settle
for node in bergen-1 skarv-2; do
    windows_client "$node" "${node%-*}"
    must does "${node%-*}" '
client = Client("127.0.0.1")
def append(name, line):
    opened = client.call(5, struct.pack("<HBBI16xIIIIIHH8x", 57, 0, 0, 2, WRITE, 0, 7, 3, 0, 120, len(wide(name))) + wide(name))
    file, size = opened[128:144], int.from_bytes(opened[112:120], "little")
    client.call(9, struct.pack("<HHIQ16s16x", 49, 112, len(line), size, file) + line)
    client.close(file)'
done

for round in 1 2 3 4; do
    must does bergen "append('turns.csv', b'bergen $round\n')"; must lab settle
    must does skarv "append('turns.csv', b'skarv $round\n')"; must lab settle
    must lab cut skarv
    for side in "bergen $B" "skarv $S"; do
        read -r site root <<<"$side"
        for log in shell empty; do
            echo "$site $round" >>"$root/$log.csv" || shows "an append failed"
            [ "$(tail -n 1 "$(mnt "$site-1")/$log.csv")" = "$site $round" ] || shows "$site does not show the line that it has just appended"
            [ "$(tail -n 1 "$root/$log.csv")" = "$site $round" ] || shows "the node does not show the line that it has just appended"
        done
        must python3 -c 'import os, sys
log = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
for part in sys.argv[2] + " ", sys.argv[3] + "\n":
    size = os.fstat(log).st_size + os.write(log, part.encode())
    os.fsync(log)
    assert os.fstat(log).st_size == size' "$root/synced.csv" "$site" "$round"
        must does "$site" "append('windows.csv', b'$site $round\n')"
    done
    case $round in
        1) echo "old line" >>"$S/renewed.csv"; must save "$B/renewed.csv" "another heading" ;;
        2) echo "new line" >>"$S/renewed.csv" ;;
    esac
    must lab heal skarv; must lab settle
done

for root in "$B" "$S"; do
    ls "$root"
    for log in shell empty synced windows; do
        sides=$(for side in "$root/$log"*; do grep -v heading "$side" | xargs; done | sort | paste -sd /)
        [ "$sides" = "bergen 1 bergen 2 bergen 3 bergen 4/skarv 1 skarv 2 skarv 3 skarv 4" ] || shows "$log.csv and its copies have $sides"
    done
    [ "$(cat "$root/turns"* | wc -l)" = 9 ] || shows "appends that never overlapped have left a copy"
    [ "$(xargs <"$root/renewed.csv")" = "another heading new line" ] || shows "the log that was begun anew has lost its name"
done
holds "one copy of each log, and every line once"
