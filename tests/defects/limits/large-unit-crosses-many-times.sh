#!/bin/bash
# Story: While a vessel's link is paused, the office saves the 300 files of a marked folder ten times over. When the link is resumed,
#   several times the folder's size crosses, and the vessel is that much longer without the present files. An unmarked folder crosses once.
# Harm: cost and delay on a metered link, which grow with the number of saves.
# Promise: docs/network.md, each site "fetches the newest version of each file".
# Needs: a unit with over 1,024 changes on its way, most of them replaced.
# Cause: `begin_stage` (crates/tree/src/shown/held/stages.rs) pins the replaced versions of every 512 steps. Each stage has 30 s of its own,
#   so nothing bounds the whole, even when all the newest versions are here.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir "$B/assembly"
control || must on bergen-1 unit "$B/assembly"
must on bergen-1 link skarv --pause
settle
for _ in $(seq 10); do
    must python3 -c 'import os, sys
for n in range(300): open(f"{sys.argv[1]}/f{n}", "wb").write(os.urandom(8000))' "$B/assembly"
    sleep 2.5
done
must mkdir "$B/after"
must within 300 test -d "$S/after"

received() { lab status | sed -n 's/^skarv: .*received \([0-9]*\).*/\1/p'; }
before=$(received)
must on bergen-1 link skarv --resume
ON_S=300 must on skarv-1 wait
must diff -r "$B/assembly" "$S/assembly"
crossed=$(($(received) - before)) size=$((300 * 8000))
[ $crossed -lt $((3 * size)) ] || shows "$crossed bytes crossed for a folder of $size"
holds "$crossed bytes crossed for a folder of $size"
