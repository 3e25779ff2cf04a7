#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: Ashore, a large new revision is saved under a working name, and later moved over hull.dwg. A vessel that is still fetching it has no
#   hull.dwg at all until the bytes land, which can take weeks if it sails. docs/conflicts.md admits it. Breaks P10: no missing name.
. "$(dirname "$0")/../lib.sh"

up <<TOML
[[site]]
name = "bergen"
[[site]]
name = "skarv"
link = { rate_mbit = 2, round_trip_ms = 100 }
TOML
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/hull.dwg" "as built"
settle
must dd if=/dev/urandom of="$B/next.dwg" bs=1M count=32 conv=fsync
control || sleep 4
must mv "$B/next.dwg" "$B/hull.dwg"
within 15 test ! -e "$S/hull.dwg" && shows "the vessel has no hull.dwg"
holds
