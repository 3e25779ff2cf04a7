#!/bin/bash
# Story: A vessel saves hull, renames it to hull.old, and later to hull.bak. The office gets the log before the bytes. The control leaves out the second rename.
# Harm: until the bytes arrive the office shows the drawing under no name.
# Cause: by reading, a deleted version stands in only for the file that its own entry made (crates/tree/src/shown/backups.rs).
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

cat >"$T/history.ron" <<'RON'
(2, Exact)
Do(0, 0, Write("hull", "a"))
Settle
Do(1, 0, Write("hull", "b"))
Wait(1, 5000)
Do(1, 0, Rename("hull", "hull.old"))
Wait(1, 5000)
RON
control || printf '%s\n' 'Do(1, 0, Rename("hull.old", "hull.bak"))' 'Wait(1, 5000)' >>"$T/history.ron"
said=$(timeout 120 "${HAWSER_SIM:-$(dirname "$HAWSER")/hawser-sim}" replay "$T/history.ron" 2>&1) && holds
said=${said%%$'\n'*}
[[ $said == "// "*" is broken"* ]] || untried "$said"
shows "${said#// }"
