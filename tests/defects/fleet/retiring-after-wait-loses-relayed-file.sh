#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: The vessel terna passes a file to skarv, and is then lost and retired. Later skarv is retired as docs/fleet.md says, after `hawser wait --site
#   skarv`, "so that nothing is left aboard". The wait returns at once, and `retire` says that 0 files have not arrived. But terna's file was still on
#   its way from skarv, and is now given up. P38: retiring a site after `wait` loses nothing.
# Cause: crates/wan/src/wait/mod.rs, `await_bytes`: with --site it counts only versions whose author is that site, and not those of which it has the
#   only copy. `Planner::retire` in crates/node/src/fleet.rs counts likewise.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "%s"\nlink = { rate_mbit = 20, round_trip_ms = 40 }\n' bergen skarv terna)
B=$(mnt bergen-1) S=$(mnt skarv-1)
settle; must lab cut bergen
head -c 3M /dev/urandom >"$T/survey"
if control; then must cp "$T/survey" "$S/"; sleep 3; else must cp "$T/survey" "$(mnt terna-1)/"; fi
must within 60 cmp "$T/survey" "$S/survey"
must lab wipe terna
must on bergen-1 site retire terna --yes
must lab reshape skarv --rate-mbit 2 --round-trip-ms 100; must lab heal

must on bergen-1 wait --site skarv --timeout 60
must on bergen-1 site retire skarv --yes
within 20 cmp "$T/survey" "$B/survey" && holds
on bergen-1 conflicts
shows "the wait exited with 0 before skarv was retired, and the fleet has lost the file that skarv held"
