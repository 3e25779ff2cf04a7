#!/bin/bash
# Harm: broken promise
# Needs: one fault, and an administrator's command
# Story: A vessel saves a new survey. Its entry reaches the office, its bytes do not, and the vessel is lost and retired. The file is dropped, and
#   `hawser conflicts` does not say so. docs/conflicts.md admits it. The brief: never drop anybody's work in silence.
. "$(dirname "$0")/../lib.sh"

up <<TOML
[[site]]
name = "bergen"
[[site]]
name = "skarv"
link = { rate_mbit = 2, round_trip_ms = 100 }
TOML
B=$(mnt bergen-1) S=$(mnt skarv-1)
must lab settle
must dd if=/dev/urandom of="$S/survey.dat" bs=1M count=32 conv=fsync
incoming() { on bergen-1 status "$B/survey.dat" | grep -q incoming; }
within 40 incoming || untried "the entry did not reach the office"
must lab kill skarv
must on bergen-1 site retire skarv --yes --lose-history
recorded() { on bergen-1 conflicts --json | grep -q survey.dat; }
within 20 recorded || shows "survey.dat is gone, and no record names it"
holds
