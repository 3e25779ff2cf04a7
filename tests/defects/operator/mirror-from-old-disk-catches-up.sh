#!/bin/bash
# Harm: people get in who should not
# Promise: the table of `--mirror` in moving-in.md, and the rule: a node that comes back with an old disk catches up before it answers.
# Needs: one node of three with an old disk
# Story: The node that mirrors the old server is put back from a snapshot that is one pass old. The source then closes a file and a folder that it had opened,
#   and deletes a new file. The next pass closes the first two, names the third and exits 1. What only Hawser's users have changed stays as it is.
#   The pass after that is an ordinary one. The control only restarts the node.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-2)/archive
pass() { on bergen-1 import "$T/old" --to archive --mirror "$@" >"$T/said" 2>&1; }
mkdir "$T/old" && cd "$T/old" || exit 2
mkdir -m 700 bids; echo secret | tee salaries bids/price >shared; chmod 600 salaries shared; echo monday >hull
# A pass trusts only times that are two seconds old.
sleep 2.5
must pass
must lab snapshot bergen-1 monday
chmod 644 salaries; chmod 755 bids; echo tuesday | tee hull >added
must pass
must save "$A/hull" wednesday; must chmod 644 "$A/shared"; settle
if control; then must lab kill bergen-1; else must lab roll-back bergen-1 monday; fi
must lab start bergen-1

chmod 600 salaries; chmod 700 bids; rm added
! pass --compare || shows "the comparison finds nothing to do"
pass; status=$?
if [ -e "$A/added" ]; then
    { [ $status = 1 ] && grep -q 'added: only the tree' "$T/said"; } || shows "a deleted file stays, and the pass says: $(cat "$T/said")"
else
    [ $status = 0 ] || shows "the pass says: $(cat "$T/said")"
fi
found=$(cd "$A" && as 7001 grep -rls secret . | xargs)
[ "$found" = ./shared ] || shows "anybody can read \"$found\", and not just ./shared"
grep -q wednesday "$A/hull" || shows "the drawing is back at $(cat "$A/hull")"
{ pass && pass --compare; } || shows "the mirror does not go on: $(cat "$T/said")"
holds
