#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: The office saves over a vessel's drawing, and renames it to drawing.bak. Until the new bytes are aboard, the vessel shows neither its own
#   save nor the one that took its place. Simulator seed 7800003139, `OwnSaves`.
. "$(dirname "$0")/../lib.sh"

cat >"$T/history.ron" <<'HISTORY'
(3, Exact)
Do(0, 0, Mkdir("c"))
Settle
Do(1, 3, Write("c/f.dwg", "v35"))
Settle
Do(0, 1, Write("c/f.dwg", "v36"))
Do(0, 3, Rename("c/f.dwg", "c/f.dwg.bak"))
HISTORY
said=$("${HAWSER_SIM:-$HAWSER-sim}" replay "$T/history.ron" 2>&1) && holds
[[ $said == *"is broken"* ]] || untried "$said"
shows "${said%%$'\n'*}"
