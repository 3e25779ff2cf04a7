#!/bin/bash
# Harm: lost history
# Promise: backups.md: a backup holds the site as it was at that moment, with "its history". P32, P111.
# Needs: plain use
# Story: Oslo becomes the primary, and its nightly backup runs. `wait --site bergen` then fetches the old primary's history, as fleet.md says, and oslo is backed up again.
#   That backup adds nothing, nor would any until the tree changes. A site that is rebuilt from it cannot restore a deleted drawing that oslo had.
#   The control leaves out the first backup.
# Cause: crates/backup/src/source.rs, `Mark::holds`, goes by the tree and the log, and fetching an old version changes neither. `Earlier::whole` takes
#   the last backup over since its `lacking` is 0, which does not count old versions that the site did not have then.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen oslo
B=$(mnt bergen-1) O=$(mnt oslo-1)
settle; must lab cut oslo
head -c 1M /dev/urandom >"$T/hull"
must cp "$T/hull" "$B/hull"; must on bergen-1 wait --site bergen
must rm "$B/hull"; must on bergen-1 wait --site bergen
must lab heal; settle
must on bergen-1 primary hand-over oslo --yes --timeout 60; settle
control || must on oslo-1 backup create "$T/backups"
must on oslo-1 wait --site bergen
must on oslo-1 backup create "$T/backups"
must "$HAWSER" backup verify "$T/backups"

must lab stop bergen; must lab stop oslo; rm -r "$(data oslo-1)"
must lab exec oslo-1 "$HAWSER" backup rebuild "$T/backups" --data "$(data oslo-1)" --yes
launch oslo-1; must within 60 on oslo-1 status
ON_S=20 on oslo-1 restore "$O/hull"
cmp "$T/hull" "$O/hull" || shows "create and verify exited 0, and the backup lacks a deleted drawing that the site had"
holds
