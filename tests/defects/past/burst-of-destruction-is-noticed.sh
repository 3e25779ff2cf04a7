#!/bin/bash
# Harm: ransomware goes unnoticed until the history has run out
# Needs: one infected workstation
# Story: An import, a project's move, and a build with its rebuild and clean raise no alarm. Ola's machine at sea then encrypts the
#   project. Both sites name him and the folder, also after a restart. The command in the alarm undoes it, which ends the alarm.
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib.sh"
sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
alarm() {
    on "$1" status --json | python3 -c 'import json, sys
for it in json.load(sys.stdin)["alarms"]: print(it["kind"], it["paths"], it["message"])' | grep ^destruction
}
is_calm() { ! alarm bergen-1 && ! alarm skarv-1; }
must install -d -m 777 "$T/old/h-204/"{hull,deck} "$T/old/jobs" "$T/old/code"
for name in {hull,deck}/{1..300}; do (umask 0 && echo "$name" >"$T/old/h-204/$name.dat"); done
must on bergen-1 import "$T/old"
must mv "$B/h-204" "$B/jobs/"
for step in 'echo one >$n.o' 'echo two >$n.o' 'rm $n.o'; do
    must as 7002 bash -ec 'cd "$0"; for part in {1..6}; do for n in $part{00..99}; do eval "$1"; done & done; wait' "$B/code" "$step"
    must on bergen-1 log
done
settle
sleep 2.5
is_calm || shows "ordinary work raises the alarm"

must as 7001 bash -ec 'cd "$0"; for f in hull/*; do echo "x$f" >"$f"; mv "$f" "$f.locked"; done &
    for f in deck/*; do echo "x$f" >"$f.locked"; rm "$f"; done; wait' "$S/jobs/h-204"
settle
must lab restart bergen
for node in skarv-1 bergen-1; do
    within 60 alarm $node || shows "$node raises no alarm"
    alarm $node | grep -F "['jobs/h-204'] user 7001 at skarv" || shows "$node says: $(alarm $node)"
done
read -ra words < <(alarm bergen-1 | cut -d'`' -f2)
(cd "$B" && "$HAWSER" "${words[@]:1}" --yes >"$T/said" 2>&1) || shows "its command fails: $(tail -n 5 "$T/said")"
settle
diff -r -x '*.locked' "$T/old/h-204" "$S/jobs/h-204" || shows "its command does not undo the damage"
within 60 is_calm || shows "the alarm stays"
holds
