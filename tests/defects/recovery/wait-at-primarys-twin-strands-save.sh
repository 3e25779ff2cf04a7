#!/bin/bash
# Harm: lost data
# Needs: a restored backup of the primary, and the machine that was taken for lost
# Story: Two copies of the primary run. The administrator does what `site-runs-twice` says: stops work on one, lets `hawser wait` return there, and switches it off
#   for good. The wait returns while a save is on that machine alone, which then never arrives anywhere. docs/operations.md, "Alarms"; P1, P28. The control does it to skarv.
# Cause: crates/wan/src/wait/mod.rs: the wait is over when the primary has the bytes, and each copy takes itself for that.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "%s"\nspares = 1\nlink = { rate_mbit = 2, round_trip_ms = 40 }\n' bergen skarv)
if control; then who=skarv other=bergen net=2; else who=bergen other=skarv net=1; fi
head -c 4M /dev/urandom >"$T/survey"
settle; must lab stop $who-1; mkdir -p "$(data $who-2)"; must cp -a "$(data $who-1)/." "$(data $who-2)"; must lab start $who-1
must lab cut $who; must cp "$T/survey" "$(mnt $who-1)/"; sleep 3; must lab kill $who-1; must lab heal
beside "$HAWSER" lab exec $who-2 "$HAWSER" serve --data "$(data $who-2)" --mount "$(mnt $who-2)" --listen 10.42.$net.2:7400 >>"$(log $who-2)" 2>&1
must within 20 on $who-2 status
must save "$(mnt $who-2)/note" later; must on $other-1 wait --timeout 40
launch $who-1; original=$!
is_alarmed() { on $other-1 status | grep "two copies"; }
must within 30 is_alarmed
must on $who-1 wait --timeout 80
kill $original; wait $original
within 35 cmp "$T/survey" "$(mnt $who-2)/survey" && holds
shows "the wait returned, but the save is nowhere else: $(on $other-1 status | grep Incoming); $(on $other-1 wait --timeout 3 2>&1 | head -n 1)"
