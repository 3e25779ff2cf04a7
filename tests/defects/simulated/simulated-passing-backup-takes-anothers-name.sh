#!/bin/bash
# Harm: broken promise
# Needs: two sites that save one file at nearly the same time, one of them slowly
# Story: Vim removes its backup 0.3 s after its save, by when that has been sent. It arrives at a site where another Vim is saving the same drawing,
#   and takes the name of the backup there. That editor cannot remove its own, which stays as a conflict copy. Breaks P20.
# Cause: see journal/bugs/simulated-passing-backup-takes-anothers-name.md.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

pause=$(control && echo 100 || echo 300)
cat >"$T/history.ron" <<HISTORY
(3, Exact)
Do(0, 0, Write("a.dwg", "old"))
Settle
Do(1, 0, Rename("a.dwg", "a.dwg~"))
Do(1, 0, Open("a.dwg"))
Do(1, 0, Fsync("oslo"))
Do(1, 0, Release)
Wait(1, $pause)
Meet(1, 0)
Do(1, 0, Unlink("a.dwg~"))
Wait(1, 3000)
Do(2, 0, Write("a.dwg", "t1"))
Do(2, 0, Rename("a.dwg", "a.dwg~"))
Do(2, 0, Open("a.dwg"))
Meet(0, 2)
Do(2, 0, Fsync("t2"))
Do(2, 0, Release)
Wait(2, $pause)
Meet(1, 2)
Do(2, 0, Unlink("a.dwg~"))
HISTORY
said=$("${HAWSER_SIM:-$HAWSER-sim}" replay "$T/history.ron" 2>&1) || untried "$said"
[[ $said != *dwg~* ]] || shows "a backup has stayed: $said"
holds
