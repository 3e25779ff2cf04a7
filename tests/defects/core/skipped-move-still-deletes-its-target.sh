#!/bin/bash
# Harm: wrong answer
# Promise: P10 (no missing name), P35 (a rename is atomic), P2.
# Needs: plain use
# Story: The office files draft.dwg away. The vessel meanwhile runs `mv draft.dwg hull.dwg`. The vessel's move comes second and is skipped, but its other half,
#   the removal of the old hull.dwg, stands. So no site has a hull.dwg any more, though nobody deleted that name, and its bytes are only in the history.
# Cause: A move over a file is logged as a delete and a move, and crates/rules/src/apply.rs decides each by itself. By reading.
# Remedy: revive the replaced file, with a record, when the move that replaced it is skipped.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must mkdir "$B/drafts"; must save "$B/hull.dwg" "the issued hull"; must save "$B/draft.dwg" "a draft"
settle; must lab cut skarv
control || must mv "$B/draft.dwg" "$B/drafts/"
must mv "$S/draft.dwg" "$S/hull.dwg"
sleep 3; must lab heal; settle
(cd "$S" && grep -r . .); on skarv-1 conflicts
[[ -e $B/hull.dwg && -e $S/hull.dwg ]] || shows "hull.dwg is gone, and $(grep -rl "issued hull" "$S" | wc -l) files hold its bytes"
holds
