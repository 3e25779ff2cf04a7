#!/bin/bash
# Harm: wrong answer
# Needs: a file that was saved under the mount point before the node started
# Story: The file is in no tree, so `wait` must not say that all that was saved here is safe.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
init_lone_node
must mkdir -p "$M"
control || must save "$M/day-1.csv" readings
must start_lone_node
"$HAWSER" wait --timeout 60 --data "$D" 2>"$T/said" && { control && holds; shows "it exits 0"; }
grep -q 'hides files' "$T/said" || shows "it says: $(cat "$T/said")"
holds
