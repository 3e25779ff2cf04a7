#!/bin/bash
# Harm: lost data
# Needs: two faults
# Story: A vessel's only node loses power just after a save, and the last sectors that its site log had synced then read as zeros. The node takes
#   that for a write which was cut short, and starts without the save and without a warning. Breaks P1.
# Cause: crates/sitelog/src/wal/frame.rs, `diagnose`. Nothing else on the disk says that the sync had ended.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "skarv"\ndisk_mib = 256\n')
M=$(mnt skarv-1)
for n in $(seq 20); do must save "$M/survey-$n" "sounding $n"; done
must lab power-loss skarv
control || must python3 - "$(data skarv-1)" <<'P'
import glob, sys
with open(max(glob.glob(sys.argv[1] + "/log/*.log")), "r+b") as file:
    file.seek(file.read().rindex(b"survey-20") // 512 * 512)
    file.write(bytes(4096))
P
LAB_S=30 lab start skarv >/dev/null 2>&1 || holds "the node refuses to start"
grep -qs "sounding 20" "$M/survey-20" || shows "the node serves without its last confirmed save"
holds
