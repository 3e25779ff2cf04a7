#!/bin/bash
# Harm: wrong answer
# Promise: history.md, Back to a time: "If it is interrupted, run it again". promises.md: `restore --at` undoes names, and "names what it leaves out".
# Needs: one fault
# Story: A user renumbers sheets. Root undoes that with `restore --at --by`, and the command is interrupted. Run again, it exits 0 and names nothing,
#   but a sheet stays under a name such as `10 (set aside 698)`, which is not even its own number, and its own name is missing.
# Cause: crates/node/src/restore/steps.rs, clear_name, moves what is in the way in an earlier batch than its own step. That move is root's, so `--by` keeps it,
#   and Rewound::undo in crates/past/src/rewind.rs passes over the user's move, since the file is no longer where that put it.
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
mkdir -m 777 "$M/proj"
for n in $(seq 400); do echo "sheet $n" >"$M/proj/$n"; done
must cp -r "$M/proj" "$T/before"; must "$HAWSER" wait --data "$D"
sleep 3; at=$(date -u +%FT%TZ); sleep 1.2
must python3 -c 'import os, sys
os.chdir(sys.argv[1]); os.setuid(1001)
for n in range(400, 0, -1): os.rename(str(n), str(n + 1))' "$M/proj"
must "$HAWSER" wait --data "$D"

if ! control; then
    beside "$HAWSER" restore "$M/proj" --at "$at" --by 1001 --yes >/dev/null
    until compgen -G "$M/proj/*aside*" >/dev/null || [ ! -e /proc/$! ]; do :; done
    kill $!; wait $!
    must "$HAWSER" wait --data "$D"
fi
"$HAWSER" restore "$M/proj" --at "$at" --by 1001 --yes >/dev/null; status=$?
diff -r "$T/before" "$M/proj" || shows "the last run exited with $status, and the folder is not as it was"
holds
