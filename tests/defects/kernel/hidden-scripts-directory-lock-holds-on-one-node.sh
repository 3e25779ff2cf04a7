#!/bin/bash
# Harm: wrong answer
# Needs: a node that cannot see its programs
# Story: A node runs in a container with process ids of its own, and a script outside locks a directory there. Another node gets the lock too. Breaks P13.
# Cause: a caller that /proc does not show was taken for no script.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
HERE=$(mnt bergen-1) THERE=$(mnt bergen-2)
must lab stop bergen-1
beside "$HAWSER" lab exec bergen-1 unshare --pid --fork --kill-child \
    "$HAWSER" serve --data "$(data bergen-1)" --mount "$HERE" >>"$(log bergen-1)" 2>&1
must within 90 mountpoint -q "$HERE"
must mkdir "$HERE/project"
mkfifo "$T/done"
beside flock "$HERE/project" sh -c "touch '$T/locked'; read -r _ <'$T/done'"
must within 60 test -e "$T/locked"
flock -n "$THERE/project" true && taken=yes
echo >"$T/done"
[ -z "${taken:-}" ] || shows "two nodes hold the same exclusive lock"
flock -w 60 "$THERE/project" true || shows "the lock is not given up"
holds
