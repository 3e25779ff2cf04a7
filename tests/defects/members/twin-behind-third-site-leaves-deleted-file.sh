#!/bin/bash
# Harm: lost data
# Promise: P119 (once `wait` has returned at one copy of a site, switching it off loses nothing), and P32.
# Needs: a restored backup beside its original, at a site that reaches the primary only through a third
# Story: Two copies of a vessel run, and Oslo raises `site-runs-twice`. The vessel has no link to the primary. One copy alone has a survey that was deleted
#   by mistake. `hawser wait` exits 0 there, it is switched off for good, and the survey cannot be restored. In the control the vessel also reaches the primary.
# Cause: `witnesses_of_twin` (crates/wan/src/wait/holders.rs): a site that is not the primary asks only the primary, which has seen neither copy.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "%s"\nspares = 1\nlink = { rate_mbit = 20, round_trip_ms = 40 }\n' bergen skarv oslo)
B=$(mnt bergen-1) S=$(mnt skarv-1)
head -c 1M /dev/urandom >"$T/survey"
settle; must lab stop skarv-1
must mkdir -p "$(data skarv-2)"; must cp -a "$(data skarv-1)/." "$(data skarv-2)"
must lab start skarv-1; must lab cut skarv bergen; must lab cut skarv oslo
is_logged() { on skarv-1 history "$S/survey" | grep -q deleted; }
must dd if="$T/survey" of="$S/survey" conv=fsync; sleep 3
must rm "$S/survey"; must within 60 is_logged
must lab kill skarv-1; must lab heal
control || must lab cut bergen skarv

beside "$HAWSER" lab exec skarv-2 "$HAWSER" serve --data "$(data skarv-2)" --mount "$(mnt skarv-2)" --listen 10.42.2.2:7400 >>"$(log skarv-2)" 2>&1
must within 60 on skarv-2 status
must save "$(mnt skarv-2)/memo" later; must on bergen-1 wait --timeout 80
must lab start skarv-1
sees_two() { on "$1" status --json | grep -q site-runs-twice; }
must within 90 sees_two oslo-1
! control || must within 90 sees_two bergen-1
ON_S=250 must on skarv-1 wait --timeout 240
must lab wipe skarv-1
within 10 on bergen-1 restore "$B/survey"
cmp -s "$T/survey" "$B/survey" || shows "wait exited 0, and the deleted survey went with that copy"
holds
