#!/bin/bash
# Harm: lost data
# Needs: ordinary use, and the retention to pass
# Story: The office deletes work of a vessel's that was concurrent with its own, and that nobody has seen. Two edits have followed their files to
#   where `mv` had put them aside: `rm` deletes one, and `gzip` the other. A pattern fits the wrong side of a log. And removing a small file that is named
#   like a lock file takes its conflict copy along. Each was then only in the history. Each must have a lasting record, with its bytes.
. "$(dirname "$0")/../lib.sh"
sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
for name in removed packed log; do must save "$B/$name" first; done
settle
must lab cut skarv
for name in removed packed log; do echo "$name at sea" >>"$S/$name"; done
must save "$S/~\$budget" "budget at sea"
must save "$B/~\$budget" "budget ashore"
echo ashore >>"$B/log"
for name in removed packed; do must mv "$B/$name" "$B/$name.1"; done
sleep 2.5
must lab heal skarv
settle

must grep -q "at sea" "$B/removed.1" "$B/packed.1" "$B/log (conflict"*
must gzip "$B/packed.1"
must rm "$B/removed.1" "$B/packed.1.gz" "$B/log (conflict"* "$B/~\$budget"
must on bergen-1 retention 0s --yes
settle
forget bergen skarv
! grep -rq "at sea" "$S" || untried "something has stayed: $(grep -rl "at sea" "$S")"
for name in removed.1 packed.1 log "~\$budget"; do
    kept_unread skarv-1 "$S/$name" | grep -q "at sea" || lost+=" $name"
done
[ -z "${lost:-}" ] || shows "nothing is left of the vessel's work in:$lost"
holds
