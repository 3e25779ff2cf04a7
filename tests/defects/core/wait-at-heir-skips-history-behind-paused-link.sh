#!/bin/bash
# Harm: lost history, after a wrong answer
# Promise: P111 (`wait --site OLD` at the heir also fetches the old primary's history), and "a rule on a link may delay content, and excuses nothing else".
# Needs: a link that is paused. By reading, a budget that is spent does the same
# Story: The office is handed over while a rule holds content back. `hawser wait --site bergen` at the heir exits 0 and prints nothing, so Bergen may be switched off.
#   The heir has none of Bergen's old versions, and nobody else has.
# Cause: A recall passes over a peer whose link is shut, and fails as if no site had the bytes. inherit_history (crates/wan/src/wait/holders.rs) takes every
#   HistoryError::Recall for want of room, and goes on.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must lab stop skarv
for _ in 1 2; do
    must dd if=/dev/urandom of="$B/hull.dwg" bs=100k count=1 conv=fsync
    must on bergen-1 wait --site bergen
done
must lab start skarv
settle
old=$(on skarv-1 history "$S/hull.dwg" | awk "/not here/ { print \$1; exit }")
must test -n "$old"
control || must on skarv-1 link skarv --pause
must on bergen-1 primary hand-over skarv --yes
on skarv-1 wait --site bergen --timeout 20s || holds "the wait did not succeed"
! on skarv-1 history "$S/hull.dwg" | grep -q "$old.*not here" || shows "the wait exited 0, and only the old primary has version $old"
holds
