#!/bin/bash
# Story: A site moves a committed file onto another's name and back. The primary deletes it meanwhile, and its disk fills.
#   A program at the first site has the file locked. The control leaves out `DiskFull(0)`.
# Harm: a file that was `committed` is `tentative` again, with no takeover or restore. P15. It breaks `CommitIsFinal`. No save is lost, and it has not been tried on a real fleet.
# Cause: see journal/bugs/simulated-commit-is-taken-back-on-full-primary.md.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

cat >"$T/history.ron" <<'RON'
(2, Exact)
Do(0, 0, Write("f.dwg", "v2"))
Do(0, 0, Write("a", "v3"))
Settle
Do(1, 1, Rename("a", "f.dwg"))
Do(1, 2, Rename("f.dwg", "a"))
Wait(1, 2500)
Lock(1, "a")
Do(0, 0, Unlink("a"))
Wait(0, 2500)
DiskFull(0)
Talk(1, 0)
RON
! control || { grep -vxF 'DiskFull(0)' "$T/history.ron" >"$T/control.ron"; mv "$T/control.ron" "$T/history.ron"; }
said=$(timeout 120 "${HAWSER_SIM:-$(dirname "$HAWSER")/hawser-sim}" replay "$T/history.ron" 2>&1) && holds
said=${said%%$'\n'*}
[[ $said == "// "*" is broken"* ]] || untried "$said"
shows "${said#// }"
