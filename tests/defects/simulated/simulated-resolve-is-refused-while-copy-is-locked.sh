#!/bin/bash
# Story: A conflict copy is locked, and another site has settled the conflict and moved the original. Keeping the original here is refused as if something had changed.
#   This is the simulator's seed 1000867, shrunk. It has not been tried on a real fleet.
# Harm: a refusal, for as long as the lock lasts. Nothing is lost.
# Cause: the delete of the copy is sealed at once, which ends the lock and lets the other site's entries through in the middle of the plan.
#   The original then has another inode. 0ec16ca0 passes, since it kept the old inode until those bytes had landed.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

cat >"$T/history.ron" <<'RON'
(2, Folded)
Do(0, 0, Mkdir("a-wal"))
Do(0, 0, Mkdir("a-wal/A"))
Do(0, 0, Mkdir("a-wal/A/f.dwg"))
Do(0, 0, Mkdir("a-wal/A/f.dwg/A\u{30a}"))
Do(0, 0, Write("a", "v3"))
Settle
Lose(0)
Do(0, 2, Open("A"))
Do(0, 2, Close("v6"))
NodeDies(0, 2)
Meet(1, 0)
Do(0, 1, Resolve("A (conflict from Bergen 2027-01-04 rgr0)", 2))
Lock(1, "A")
Do(0, 2, Rename("A", "a-wal/A/f.dwg/A\u{30a}/å"))
Lock(1, "A (conflict from Bergen 2027-01-04 rgr0)")
Do(0, 2, Mkdir("a"))
Unlock(1)
Talk(1, 0)
Do(1, 1, Resolve("A (conflict from Bergen 2027-01-04 rgr0)", 0))
RON
said=$(timeout 120 "${HAWSER_SIM:-$(dirname "$HAWSER")/hawser-sim}" replay "$T/history.ron" 2>&1) && holds
said=${said%%$'\n'*}
[[ $said == "// "*" is broken"* ]] || untried "$said"
shows "${said:3:200}"
