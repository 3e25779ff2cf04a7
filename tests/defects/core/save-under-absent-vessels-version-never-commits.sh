#!/bin/bash
# Harm: a save neither commits nor arrives, and `wait` hangs
# Promise: P33 (sites keep sharing while any other is away), and the brief, which delays a commit only while its site is cut off.
# Needs: two cuts
# Story: While the primary is away, Oslo saves a drawing. The vessel gets it, saves a large new version, and sails once its entry has left, but not its bytes.
#   The primary returns. Oslo's save now stays tentative, with Bergen showing the version before it, and `hawser wait --site oslo` hangs at both ends until the vessel is back.
# Cause: From reading the code. A site wants only the newest version of each branch (`wants_in`), and nothing asks for the newest that a site in reach has.
#   await_bytes (crates/wan/src/wait/mod.rs) waits for the superseded one all the same, and await_holdings fetches earlier versions only of other authors than the named.
. "$(dirname "$0")/../lib.sh"

up < <(topology_of bergen oslo skarv; echo 'link = { rate_mbit = 2, round_trip_ms = 150 }')
B=$(mnt bergen-1) O=$(mnt oslo-1) S=$(mnt skarv-1)
is_incoming() { on oslo-1 status --json "$O/hull.dwg" | grep -q '"incoming": true'; }
must save "$B/hull.dwg" first
settle
must lab stop bergen
must dd if=/dev/urandom of="$O/hull.dwg" bs=50k count=1 conv=fsync
must within 40 cmp "$O/hull.dwg" "$S/hull.dwg"
if ! control; then
    must dd if=/dev/urandom of="$S/hull.dwg" bs=1M count=20 conv=fsync
    must within 30 is_incoming
fi
must lab cut skarv
must lab start bergen
said=$(on bergen-1 wait --site oslo --timeout 30s 2>&1) || shows "both offices are connected, and Oslo's save does not reach the primary: ${said%%$'\n'*}"
cmp -s "$O/hull.dwg" "$B/hull.dwg" || shows "the wait returned without Oslo's save"
holds
