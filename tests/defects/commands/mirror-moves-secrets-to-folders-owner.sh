#!/bin/bash
# Harm: a user reads a file that the source never let them reach.
# Promise: P139 (`import` "shows no private file while it runs"), P166, P26.
# Needs: plain use
# Story: What is left of mirror-moves-secrets-into-the-open. A closed folder has a directory that belongs to an employee. The manager deletes an appraisal from it, and then moves it out.
#   The employee reads the appraisal in the tree during the pass. In the control a pass runs between the two steps.
# Cause: `close_for_move` takes away only the group's and others' bits. It does not ask whether the barrier that is left admitted the owner.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
pass() { timeout 60 "$HAWSER" import "$T/old" --to old --mirror --data "$D"; }
must mkdir -p "$T/old/safe/kari"
must chmod 700 "$T/old/safe"
must chown 7001 "$T/old/safe/kari"
must save "$T/old/safe/kari/appraisal" secret
must pass
must rm "$T/old/safe/kari/appraisal"
! control || must pass
must mv "$T/old/safe/kari" "$T/old"
must mkdir "$T"/old/kari/part-{1..500}
beside as 7001 timeout 60 bash -c "until [ -e '$T/done' ] || cat '$M/old/kari/appraisal'; do :; done" >"$T/read" 2>/dev/null
reader=$!
must pass
touch "$T/done"; wait $reader
[ ! -s "$T/read" ] || shows "during the pass the directory's owner read '$(cat "$T/read")'"
holds
