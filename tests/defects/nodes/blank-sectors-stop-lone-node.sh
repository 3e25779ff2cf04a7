#!/bin/bash
# Harm: lost data
# Needs: two faults
# Story: A vessel's only node loses power again and again, each time just after some saves. Each time a stretch of what its site log had synced
#   reads as zeros: the last sector, sectors before it, or all of the newest file. Or the same befalls the log's mirror. No save may be missing. Breaks P1.
# Cause: as in blank-sector-passes-for-torn-write, which is content if the node refuses to start.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "skarv"\ndisk_mib = 256\n')
M=$(mnt skarv-1) saves=0
for blank in last earlier all mirror last; do
    for _ in $(seq 10); do saves=$((saves + 1)); must save "$M/survey-$saves" "sounding $saves"; done
    must lab power-loss skarv
    control || must python3 - "$(data skarv-1)/log" $blank "survey-$saves" <<'P'
import glob, sys
log, blank, name = sys.argv[1:]
for path in glob.glob(log + "/mirror-*") if blank == "mirror" else [max(glob.glob(log + "/*.log"))]:
    with open(path, "r+b") as file:
        content = file.read()
        last = content.rfind(name.encode()) // 512 * 512
        start, length = {"last": (last, 4096), "earlier": (last - 1024, 1024)}.get(blank, (0, len(content)))
        file.seek(start)
        file.write(bytes(length))
P
    LAB_S=60 lab start skarv >/dev/null 2>&1 || shows "the node does not start ($blank): $(tail -n 1 "$(log skarv-1)")"
    for n in $(seq $saves); do grep -qsx "sounding $n" "$M/survey-$n" || shows "save $n of $saves is gone ($blank)"; done
done
holds
