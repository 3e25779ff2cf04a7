#!/bin/bash
# Story: Four sites move a shared folder, or the one inside it, into three private folders at once. This is the simulator's seed 650000799, shrunk.
# Harm: `Quarantine/` has a conflict copy that the reference does not expect. It breaks `Reference`. No save is lost, and it has not been tried on a real fleet.
# Cause: the reference's own. See journal/bugs/simulated-crossed-moves-leave-copy-in-quarantine.md.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

cat >"$T/history.ron" <<'RON'
(5, Exact)
Do(0, 0, Mkdir("h1"))
Do(0, 0, Chown("h1", 1))
Do(0, 0, Chmod("h1", 448))
Do(0, 0, Mkdir("h2"))
Do(0, 0, Chmod("h2", 448))
Do(0, 0, Mkdir("h3"))
Do(0, 0, Chmod("h3", 448))
Do(0, 1, Mkdir("a"))
Do(0, 0, Chmod("a", 511))
Do(0, 1, Mkdir("a/b"))
Do(0, 0, Chmod("a/b", 511))
Settle
Do(2, 1, Rename("a", "h1/a"))
Do(1, 1, Rename("a/b", "h1/a"))
Do(0, 3, Rename("a/b", "h3/a"))
Do(3, 2, Rename("a", "h2/a"))
RON
said=$(timeout 120 "${HAWSER_SIM:-$(dirname "$HAWSER")/hawser-sim}" replay "$T/history.ron" 2>&1) && holds
said=${said%%$'\n'*}
[[ $said == "// "*" is broken"* ]] || untried "$said"
shows "${said#// }"
