#!/bin/bash
# Harm: hang
# Needs: one fault
# Story: Two hundred programs save without a break on two nodes of an office. The third is frozen for 20 s, as a virtual machine may be.
#   When it runs again, every call on it goes on waiting, for longer than it was away (P12, P22). The control has the same load, and no pause.
#   The clock is the others' progress: the node must answer a save before they have made as many again as they did during the pause.
#   That clock may not stop: the others must save while it is frozen, and never stand still for it as long as the audit calls a wait.
# Cause: The node applies its backlog on one thread, which is then always busy, and only a little faster than the others add to it.
#   Nothing slows those down, and a call waits until its node has applied all that came before it.
# Remedy: Hold the site back a little while a node that answers is far behind, or send that node a snapshot.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/busy.bash"

sites bergen:3
save_without_end 100 bergen-1 bergen-2
must within 120 test -s "$T/saves"
sleep 4
before=$(saves_so_far)
control || must lab pause bergen-3
beside save "$(mnt bergen-1)/meanwhile" "at work"
meanwhile=$!
sleep 20
wait $meanwhile || shows "a save on another node waited for the frozen one"
control || must lab resume bergen-3
back=$(saves_so_far) began=$SECONDS
missed=$((back - before))

(SAVE_S=300 save "$(mnt bergen-3)/note" "at work" 2>/dev/null && saves_so_far >"$T/saved") &
STARTED+=($!)
seen=$back moved=$SECONDS
until [ -s "$T/saved" ] || (($(saves_so_far) - back > (missed > 1000 ? missed : 1000) || SECONDS - began > 300)); do
    (($(saves_so_far) == seen)) || seen=$(saves_so_far) moved=$SECONDS
    ((SECONDS - moved < 20)) || shows "the other nodes saved nothing for 20 s while it caught up"
    sleep 0.3
done
[ -s "$T/saved" ] && holds "it had missed $missed saves, and answered after $(($(<"$T/saved") - back)) more, in $((SECONDS - began)) s"
SAVE_S=60 save "$(mnt bergen-1)/other" "at work" || untried "the other nodes do not serve either"
shows "it had missed $missed saves, and had not answered one after $(($(saves_so_far) - back)) more, in $((SECONDS - began)) s"
