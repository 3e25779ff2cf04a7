#!/bin/bash
# Harm: wrong answer, and lost data once the source is thrown away
# Needs: a lost pack on a lone node
# Story: Files have been imported and mirrored, and their bytes are then lost. The administrator runs both commands again. Each exits 0, and no file can be read.
#   In the control nothing is lost.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
bring() { timeout 60 "$HAWSER" import "$T/$1" --to "$1" --data "$D" "${@:2}"; }
for source in plain mirrored; do
    must mkdir "$T/$source"
    for size in 20K 3M; do head -c $size /dev/urandom >"$T/$source/$size"; done
done
# A pass reads a file again in any case if it was under 2 s old at the last.
is_old() { [ $(($(date +%s) - $(stat -c %Z "$T/mirrored/3M"))) -gt 2 ]; }
must within 10 is_old
must bring plain
must bring mirrored --mirror
kill "$NODE_PID"; wait "$NODE_PID"
control || must find "$D/content" -name '*.pack' -delete
must start_lone_node
bring plain; statuses=$?
bring mirrored --mirror; statuses+=" and $?"
for source in plain mirrored; do
    timeout 30 diff -r "$T/$source" "$M/$source" || shows "the commands exited with $statuses, and $source cannot be read"
done
holds
