#!/bin/bash
# Harm: lost data
# Needs: a backup that is older than the retention
# Story: A restored site still shows a file that the fleet has deleted and forgotten. Its user moves that over another file, and deletes that one's
#   conflict copy. The deletes take effect and the move does not, so all three are gone. Simulator seed 7900002853.
. "$(dirname "$0")/../lib.sh"

cat >"$T/history.ron" <<'HISTORY'
(3, Exact)
KeepNothing
Do(0, 0, Mkdir(".g"))
Do(0, 0, Mkdir(".g/b"))
Settle
Do(2, 0, Write(".g/b/~WRD0.tmp", "v7"))
Backup(2)
Do(1, 0, Write("b", "v10"))
Settle
Restore(2)
Do(2, 0, Write("b", "v12"))
Do(2, 0, Write(".g/b/~WRD0.tmp", "v21"))
Settle
Backup(2)
Do(1, 0, Unlink(".g/b/~WRD0 (conflict from Terne 2027-01-04 gmfc).tmp"))
Settle
Tidy(2, 100)
Meet(2, 0)
Tidy(1, 100)
Meet(1, 0)
Tidy(0, 68)
Restore(2)
Do(2, 0, Rename(".g/b/~WRD0 (conflict from Terne 2027-01-04 gmfc).tmp", "b"))
Do(2, 0, Unlink("b (conflict from Terne 2027-01-04 8v42)"))
HISTORY
said=$("${HAWSER_SIM:-$HAWSER-sim}" replay "$T/history.ron" 2>&1) && holds
[[ $said == *"is broken"* ]] || untried "$said"
shows "${said%%$'\n'*}"
