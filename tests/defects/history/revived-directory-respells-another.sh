#!/bin/bash
# Harm: wrong answer
# Needs: a fleet that ignores case
# Story: `A` is removed and `a` is made. A save through an old handle then revives `A`, the two merge, and the name changes its spelling. Simulator
#   seed 7900002858.
. "$(dirname "$0")/../lib.sh"

cat >"$T/history.ron" <<'HISTORY'
(5, Folded)
Do(0, 0, Mkdir("A"))
Do(0, 0, Write("A/a", "v1"))
Settle
Do(1, 1, Unlink("A/a"))
Seal(1)
Do(4, 1, Open("A/a"))
Talk(2, 1)
Talk(2, 4)
Do(4, 2, Rmdir("A"))
Talk(0, 4)
Do(0, 0, Mkdir("a"))
Talk(4, 0)
Do(4, 1, Close("v8"))
HISTORY
said=$("${HAWSER_SIM:-$HAWSER-sim}" replay "$T/history.ron" 2>&1) && holds
[[ $said == *"is broken"* ]] || untried "$said"
shows "${said%%$'\n'*}"
