#!/bin/bash
# Harm: hang
# Promise: P37 and P115, with fleet, Retiring a site ("If it is lost or stolen, add `--lose-history`").
# Needs: a site that is retired while a large save of its own is on a slow link
# Story: A stolen vessel is still connected, and has saved 60 MB, which take eight minutes. `site retire --lose-history` does not return until they have come.
#   Meanwhile the vessel is a member, and its save replaces the office's drawing. The control has no large save.
# Cause: `take_history_of` (crates/node/src/fleet.rs) calls `inherit` with `--lose-history` too, and that now first fetches all that is incoming, with no limit.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "bergen"\n[[site]]\nname = "skarv"\nlink = { rate_mbit = 1, round_trip_ms = 150 }\n')
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/hull" sound; settle
if ! control; then
    must dd if=/dev/urandom of="$S/large" bs=1M count=60 conv=fsync
    has_heard() { on bergen-1 status "$B/large" | grep -q incoming; }
    must within 40 has_heard
fi
beside on bergen-1 site retire skarv --lose-history --yes >"$T/said" 2>&1; retire=$!
has_returned() { ! kill -0 "$retire"; }
if within 25 has_returned; then wait "$retire" || untried "$(cat "$T/said")"; holds; fi
must save "$S/hull" wrecked
within 20 grep -q wrecked "$B/hull"
shows "the site is still a member after 25 s, and the office's drawing now says: $(cat "$B/hull")"
