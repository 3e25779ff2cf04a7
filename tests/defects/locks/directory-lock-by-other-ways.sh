#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use; one fault for the last part
# Story: Relatives of directory-lock-holds-on-one-node, with nodes that run as the service. Scripts on three nodes count under one directory's lock. Shared locks
#   are held together. A lock is free once it is given up, though its directory stays open. One that a paused node has lost stops its script.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
# The lab can pause only a node that it has started itself.
as_service bergen-1 bergen-3
A=$(mnt bergen-1)/project B=$(mnt bergen-2)/project C=$(mnt bergen-3)/project
must mkdir -m 700 "$A"
must save "$A/count" 0
cat >"$T/count" <<'S'
for _ in $(seq 10); do flock "$1" sh -c 'read -r n <"$0"; echo $((n + 1)) >"$0"' "$1/count"; done
S
counters=()
for dir in "$A" "$B" "$C" "$A" "$B" "$C"; do beside timeout 200 sh "$T/count" "$dir"; counters+=($!); done
wait "${counters[@]}"
[ "$(cat "$A/count")" = 60 ] || shows "60 steps under the lock counted to $(cat "$A/count")"

exec 3<"$A" 4<"$B"
must flock -w 60 -s 3
flock -w 60 -s 4 || shows "two nodes cannot share a lock"
flock -n "$C" true && shows "an exclusive lock was granted beside shared ones"
flock -u 3
flock -n "$C" true && shows "an exclusive lock was granted beside a shared one"
flock -u 4
flock -w 60 "$C" true || shows "a lock that was given up still keeps others out"
must flock -w 60 4
flock -n 3 && shows "two nodes that had it open both hold the lock"
flock -n -s "$C" true && shows "a shared lock was granted beside an exclusive one"
exec 3<&-

must lab pause bergen-2
flock -w 90 "$A" true || shows "a silent node keeps its lock"
must lab resume bergen-2
(echo late >"$B/count") 2>/dev/null
[ "$(cat "$A/count")" = 60 ] || shows "a script saved after losing its lock"
exec 4<&-
within 60 save "$B/count" 61 || shows "the script is still stopped after closing the directory"

exec 3<"$A" 4<"$B"
must flock -w 60 3
lab stop bergen-2 || shows "a node does not stop while its gate holds a lock"
exec 3<&- 4<&-
flock -w 60 "$C" true || shows "a stopped node keeps others out"
holds
