#!/bin/bash
# Harm: wrong answer
# Promise: promises.md: `restore --at` "can be undone or run again". history.md: "If it is interrupted, run it again". P85.
# Needs: plain use
# Story: A user moves one drawing over another. Root undoes that with `restore --at --by`, and runs the same command again, as after an interruption.
#   The second run brings the overwritten drawing back once more, under a name made from the other one's, and exits 0.
# Cause: (from `hawser log`) the first run sets `a` aside and makes it anew (node/src/restore/steps.rs, clear_name), which is logged as an editor's save with a backup:
#   "saved a", "created a (set aside)". So the two files change identities, the deleted one stays deleted, and the next run brings it back again.
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
mkdir -m 777 "$M/proj"; must save "$M/proj/a" one; must save "$M/proj/b" two
must "$HAWSER" wait --data "$D"; sleep 3; at=$(date -u +%FT%TZ); sleep 1.2
must as 1001 mv "$M/proj/b" "$M/proj/a"; must "$HAWSER" wait --data "$D"
"$HAWSER" restore "$M/proj" --at "$at" --by 1001 --yes
control || "$HAWSER" restore "$M/proj" --at "$at" --by 1001 --yes
grep -r . "$M/proj"
[ "$(find "$M/proj" -type f | wc -l)" = 2 ] || shows "there were two files, and now there are more"
holds
