#!/bin/bash
# Harm: broken promise
# Needs: one fault
# Story: While the primary is away, a vessel's drawing reaches oslo. The vessel saves it again, and sails before those bytes have left. With all offices
#   linked again, `hawser wait --site oslo` does not return until the vessel is back, at bergen or at oslo itself, though all of oslo's work is committed.
#   docs/operations.md offers `--site` as the way not to wait for a site that is at sea.
# Cause: crates/wan/src/wait/mod.rs, `relayed_by`: it waits for the primary to store the first version, but the primary asks only for the newest.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "%s"\nlink = { rate_mbit = 100, round_trip_ms = 10 }\n' bergen oslo skarv)
O=$(mnt oslo-1) S=$(mnt skarv-1)
settle; must lab cut bergen
head -c 300K /dev/urandom >"$T/first"; must cp "$T/first" "$S/hull.dwg"
must within 40 cmp "$T/first" "$O/hull.dwg"
must lab reshape skarv --rate-mbit 0.5 --round-trip-ms 100
if ! control; then
    head -c 5M /dev/urandom >"$T/second"; must cp "$T/second" "$S/hull.dwg"
    heard() { on oslo-1 status --json | grep -q '"incoming_files": 1'; }
    must within 20 heard
fi
# The old links must have ended, so that bergen hears of both versions together.
must lab stop skarv; sleep 12; must lab heal
must save "$O/plan.dwg" "oslo's work"
must within 40 grep -q work "$(mnt bergen-1)/plan.dwg"
on bergen-1 wait --site oslo --timeout 20 && holds
on oslo-1 wait --site oslo --timeout 5
shows "with both offices linked and idle, the wait for oslo timed out; bergen shows: $(ls "$(mnt bergen-1)" | xargs)"
