#!/bin/bash
# Harm: lost data
# Promise: P119 (once `wait` has returned at one copy of a site, switching it off loses nothing), and P32.
# Needs: a restored backup beside its original
# Story: Two copies of a vessel run. One alone has a survey that was deleted by mistake. `hawser wait` returns there, it is switched off for good,
#   and the survey must still be restorable. WHO=bergen does it to the primary. In the control the copy stays.
# Cause: crates/wan/src/wait/holders.rs: the wait covered only what is shown.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "%s"\nspares = 1\nlink = { rate_mbit = 20, round_trip_ms = 40 }\n' bergen skarv)
who=${WHO:-skarv}; if [ "$who" = bergen ]; then other=skarv net=1; else other=bergen net=2; fi
head -c 1M /dev/urandom >"$T/survey"
settle; must lab stop "$who-1"
must mkdir -p "$(data "$who-2")"; must cp -a "$(data "$who-1")/." "$(data "$who-2")"
must lab start "$who-1"; must lab cut "$who"
is_logged() { on "$who-1" history "$(mnt "$who-1")/survey" | grep -q "$1"; }
must dd if="$T/survey" of="$(mnt "$who-1")/survey" conv=fsync; sleep 3
must rm "$(mnt "$who-1")/survey"; must within 60 is_logged deleted
must lab kill "$who-1"; must lab heal

beside "$HAWSER" lab exec "$who-2" "$HAWSER" serve --data "$(data "$who-2")" --mount "$(mnt "$who-2")" --listen "10.42.$net.2:7400" >>"$(log "$who-2")" 2>&1
spare=$!
must within 60 on "$who-2" status
must save "$(mnt "$who-2")/memo" later; must on "$other-1" wait --timeout 80
must lab start "$who-1"
sees_two() { on "$other-1" status --json | grep -q site-runs-twice; }
must within 90 sees_two
ON_S=250 must on "$who-1" wait --timeout 240
if control; then kill $spare; wait $spare; else must lab wipe "$who-1"; fi
within 40 on "$other-1" restore "$(mnt "$other-1")/survey"
cmp -s "$T/survey" "$(mnt "$other-1")/survey" || shows "wait exited 0, and the deleted survey went with that copy"
holds
