#!/bin/bash
# Harm: lost data
# Needs: a power cut, and a bad bit
# Story: A vessel with one node saves a survey at sea, and loses power. One bit flips in a late entry of the site log, which the metadata on disk do not
#   have yet. The node refuses to start, and `hawser reset` drops every save that had not left the vessel, even those before that entry. Breaks P22.
. "$(dirname "$0")/../lib.sh"

up <<TOML
[[site]]
name = "skarv"
disk_mib = 256
TOML
for n in $(seq 40); do must save "$(mnt skarv-1)/survey-$n" "sounding $n"; done
must lab power-loss skarv

control || must python3 - "$(data skarv-1)" <<'P'
import glob, sys
for path in glob.glob(sys.argv[1] + "/log/*.log"):
    with open(path, "r+b") as file:
        log = file.read()
        if (at := log.rfind(b"survey-39")) >= 0:
            file.seek(at)
            file.write(bytes([log[at] ^ 4]))
            sys.exit()
sys.exit("the entry is not in the log")
P

LAB_S=15 lab start skarv >/dev/null 2>&1 && grep -qs "sounding 1" "$(mnt skarv-1)/survey-1" && holds
grep -q checksum "$(log skarv-1)" || untried "the node did not start, for another reason ($(tail -n 1 "$(log skarv-1)"))"
shows "the node does not start: $(grep checksum "$(log skarv-1)" | tail -n 1)"
