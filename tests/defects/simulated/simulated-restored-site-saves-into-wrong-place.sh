#!/bin/bash
# Story: The primary is lost, the fleet forgets a version, and a site is restored from a backup that has it and saves over it.
#   This is the simulator's seed 1001952, shrunk. It has not been tried on a real fleet.
# Harm: the site and the reference disagree on a name. The fault may be the reference's.
# Cause: not traced. 0ec16ca0 fails in the same way.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

cat >"$T/history.ron" <<'RON'
(2, Folded)
KeepNothing
Do(0, 0, Write("f.dwg", "v1"))
Settle
Do(0, 2, Write("~WRD0.tmp", "v4"))
Do(0, 2, Rename("~WRD0.tmp", "f.dwg"))
Do(1, 2, Write("f.dwg", "v7"))
Talk(0, 1)
Backup(1)
Do(1, 0, Open("f.dwg"))
Do(1, 0, Close("v20"))
Lose(0)
Settle
Tidy(1, 100)
Meet(1, 0)
Tidy(0, 57)
Restore(1)
Do(1, 0, Write("f.dwg", "v31"))
RON
said=$(timeout 120 "${HAWSER_SIM:-$(dirname "$HAWSER")/hawser-sim}" replay "$T/history.ron" 2>&1) && holds
said=${said%%$'\n'*}
[[ $said == "// "*" is broken"* ]] || untried "$said"
shows "${said:3:200}"
