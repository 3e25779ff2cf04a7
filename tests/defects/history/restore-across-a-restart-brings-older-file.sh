#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: A drawing is deleted, made anew, and deleted again. `hawser restore` waits for that delete to be logged, and meanwhile the other two nodes
#   of the site restart. It reports success, and has brought back the first drawing.
# Cause: crates/wan, `await_logged`: the restart puts the draft in doubt, so its timer ends without sealing it. That ended the wait too.
# Remedy: wait again after a cold start, and refuse while the name's last delete is not in the log.
. "$(dirname "$0")/../lib.sh"

sites bergen oslo:3
here=$(lab leader oslo) || untried "oslo has no leader"
others=$(printf 'oslo-%s\n' 1 2 3 | grep -vx "$here")
M=$(mnt "$here") drawings=$(seq 24)
for text in first second; do
    for i in $drawings; do must rm -f "$M/plan-$i.dwg"; done
    settle
    for i in $drawings; do must save "$M/plan-$i.dwg" $text; done
    settle
done

# One after another, so that some wait is about to end when the nodes go.
restores=()
for i in $drawings; do
    must rm "$M/plan-$i.dwg"
    beside on "$here" restore "$M/plan-$i.dwg" >"$T/restore-$i.out" 2>&1
    restores[i]=$!
    sleep 0.07
done
if ! control; then
    for node in $others; do must lab kill "$node"; done
    must lab start oslo
fi
for i in $drawings; do
    if ! wait "${restores[i]}"; then
        # It had no majority, and has changed nothing.
        grep -q majority "$T/restore-$i.out" || shows "a restore failed: $(cat "$T/restore-$i.out")"
        must on "$here" restore "$M/plan-$i.dwg"
    fi
    seen=$(timeout 60 cat "$M/plan-$i.dwg")
    [ "$seen" = second ] || shows "plan-$i.dwg said 'second' when it was deleted, and now says '$seen'"
done
holds
