#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: Long after bergen saved `template`, a shell at skarv writes `report`, runs `mv template report`, and writes `report` again. Nothing is concurrent, and
#   bergen is idle. Yet a conflict copy appears, with a record that skarv and "another site" each used the name. Breaks P20.
# Cause: the shell's basis for the name (crates/fs/src/editors/mod.rs) is still its own first file, which its own site has since removed. tree/src/local/stale.rs,
#   `is_unseen`, takes any file whose last author is another site for a version that came unseen, though this site's own rename put it under the name.
# Now: nobody asks whom `mv` works for. The shell has saved over a version that it has not read, so that gets exactly one listed copy.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
if control; then must save "$S/template" template; else must save "$B/template" template; fi
settle
echo draft >"$S/report"
must mv "$S/template" "$S/report"
echo final >"$S/report"
settle
found=$(cd "$S" && grep -r . | sed 's/(conflict .*)/(copy)/' | sort | xargs)
expected="report (copy):template report:final"; control && expected=report:final
[ "$found" = "$expected" ] || shows "$found"
control || on bergen-1 conflicts | grep -q "^1 open conflict" || shows "the copy is not listed"
holds
