#!/bin/bash
# Harm: wrong answer
# Promise: P88, and "what waits shows with the reason" (network, A metered link).
# Needs: a link that is paused. By reading, a budget that is spent does the same
# Story: `hawser history --cat` aboard says that a version's bytes are at no site that this one has a link to. Bergen is connected and has them.
#   `site retire` says the same of the very site that it has asked, tells the operator to wait until that is "connected", which it is, and offers --lose-history.
# Cause: A recall passes over a peer whose link is shut (crates/wan/src/fetch/puller/terms.rs), and RecallError has no case for that.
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
said=$(ON_S=20 on skarv-1 history "$S/hull.dwg" --cat "$old" 2>&1 >/dev/null)
[[ $said != *"nor at any that this one has a link to"* ]] || shows "Bergen is connected and has the version, and yet: $said"
holds
