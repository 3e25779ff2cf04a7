#!/bin/bash
# Harm: wrong answer
# Promise: history.md, Back to a time
# Story: The office renames `draft`. A vessel meanwhile runs `mv draft hull`, which is skipped, and appends to that file. The folder is then restored to
#   before all that. The command succeeds, and leaves a conflict copy of `hull` with the later bytes.
# Cause: unknown.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir "$B/job"; must save "$B/job/hull" hull; must save "$B/job/draft" draft
settle
sleep 1; before=$(date -u +%FT%TZ); sleep 1
must lab cut skarv
must mv "$B/job/draft" "$B/job/filed"; must mv "$S/job/draft" "$S/job/hull"
sleep 2.6
control || echo more >>"$S/job/hull"
sleep 2.6; must lab heal; settle
must on skarv-1 restore "$S/job" --at "$before" --yes
settle
found=$(cd "$B/job" && echo *)
[ "$found" = "draft hull" ] || shows "the restored folder has: $found"
holds
