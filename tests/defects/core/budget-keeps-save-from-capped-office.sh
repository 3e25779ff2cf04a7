#!/bin/bash
# Harm: a save does not arrive
# Promise: P33 (sites keep sharing while the primary is away) and P123. The manual excepts only "between two vessels".
# Needs: the primary cut off
# Story: The vessel has a budget of 20 GB, of which next to nothing is used. Oslo has a cap of 19 Mbit/s, and no link to the vessel, as most offices have none
#   in a fleet with hubs. While the primary is away, the vessel's save reaches Molde at once. Oslo, which is connected to Molde, never asks for it.
# Cause: is_in_vain in crates/wan/src/fetch/puller/terms.rs. Any rule at all at either end (a cap, --first, even --unmetered) makes a link "dear", and any budget
#   at the author, spent or not, makes the search "in vain" until the primary has the bytes.
. "$(dirname "$0")/../lib.sh"

sites bergen molde oslo skarv
must on bergen-1 link skarv --budget 20GB
control || must on bergen-1 link oslo --cap 19Mbps
settle
must lab cut bergen
must lab cut oslo skarv
must dd if=/dev/urandom of="$(mnt skarv-1)/survey.dat" bs=100k count=1 conv=fsync
must within 40 cmp "$(mnt skarv-1)/survey.dat" "$(mnt molde-1)/survey.dat"
within 30 cmp "$(mnt skarv-1)/survey.dat" "$(mnt oslo-1)/survey.dat" || shows "Molde has had the vessel's save for 30 s, and Oslo does not fetch it"
holds
