#!/bin/bash
# Harm: wrong answer
# Needs: a backup that is made within 2 s of a change, and is older than the retention
# Story: A vessel's disk is copied just after a file was renamed and saved. The file is then deleted, and the fleet forgets it. The vessel is
#   restored from that copy, and seals the save a second time: the deleted file is back at every site, in Recovered/. Breaks P20.
. "$(dirname "$0")/../lib.sh"

cat >"$T/history.ron" <<HISTORY
(3, Exact)
KeepNothing
Do(0, 0, Write("f", "old"))
Settle
Do(2, 0, Rename("f", "g"))
Do(2, 0, Write("g", "new"))
Wait(2, $(control && echo 2100 || echo 100))
Backup(2)
Settle
Do(2, 0, Unlink("g"))
Settle
Tidy(1, 1000)
Settle
Tidy(2, 1000)
Settle
Tidy(0, 1000)
Settle
Tidy(1, 1000)
Settle
Tidy(2, 1000)
Settle
Tidy(0, 1000)
Settle
Tidy(1, 1000)
Settle
Tidy(2, 1000)
Settle
Tidy(0, 1000)
Settle
Restore(2)
HISTORY
said=$("${HAWSER_SIM:-$HAWSER-sim}" replay "$T/history.ron" 2>&1) || untried "$said"
[ "$said" = "[]" ] || shows "the deleted file is back: $said"
holds
