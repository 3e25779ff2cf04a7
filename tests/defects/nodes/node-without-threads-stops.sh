#!/bin/bash
# Harm: outage
# Needs: one fault
# Story: Another program uses up an idle office's process ids, just as a vessel returns. The node cannot start a thread for the
#   vessel's entries, and aborts, so nothing can be read there. It may be slow until there are ids again, but must stay up and be right.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
as_service bergen-1
must mkdir "$S/notes"
settle
must lab cut skarv
for n in $(seq 500); do echo "note $n" >"$S/notes/$n"; done
# Spare threads used to end after ten seconds.
sleep 12
node=$(pgrep -f "^$HAWSER serve --user nobody --data $(data bergen-1) ") || untried "the node's process was not found"
limit() { setpriv --reuid nobody --regid nogroup --clear-groups prlimit --pid "$node" --nproc="$1":; }
control || must limit 1
must lab heal
within 30 test -s "$B/notes/500"
ON_S=10 on bergen-1 usage >/dev/null 2>&1
! grep -a -A1 panicked "$(log bergen-1)" || shows "the node aborted"
limit "$(ulimit -u)" || shows "the node has ended"
on bergen-1 wait --timeout 80 || shows "the node did not recover"
diff -r "$S/notes" "$B/notes" || shows "the vessel's saves cannot be read after a wait"
holds
