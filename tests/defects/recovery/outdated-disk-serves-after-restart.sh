#!/bin/bash
# Harm: wrong answer
# Needs: two faults
# Story: A disk from when its site had one node has met its neighbours, and so knows that it is outdated. It is cut off and started again.
#   It must neither show its old tree nor confirm a save. This has never been seen to fail: it keeps what the site log's tests demanded
#   while such a log refused to open.
. "$(dirname "$0")/../lib.sh"

up <<EOT
[[site]]
name = "bergen"
spares = 2
EOT
M=$(mnt bergen-1)
must save "$M/hull.dwg" old
must lab snapshot bergen-1 installed
must lab start bergen-2
must lab start bergen-3
must lab cut bergen-1
must lab roll-back bergen-1 installed
must within 60 save "$(mnt bergen-2)/hull.dwg" new
launch bergen-1; old=$!
within 60 test -e "$M/hull.dwg" || holds "the old disk never served"
must save "$M/survey" "a day's work"
must lab heal
within 90 sh -c "! grep -qF ' $M ' /proc/mounts" || shows "the old disk goes on serving beside its neighbours"
must lab cut bergen-1
kill -9 $old 2>/dev/null; wait $old 2>/dev/null
launch bergen-1
within 15 timeout 5 grep -q old "$M/hull.dwg" && shows "the old disk shows its old tree again"
grep -qF " $M " /proc/mounts && SAVE_S=10 save "$M/later" more && shows "the old disk has confirmed another save"
holds
