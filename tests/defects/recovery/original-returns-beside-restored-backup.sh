#!/bin/bash
# Harm: lost data
# Needs: a restored backup, and the machine that was taken for lost
# Story: A site's only server goes dark with an unsent save, and its backup is restored on a spare machine, which works. Then the first server boots again.
#   Both speak for the site, with no `superseded` alarm. The restored one hears of the first one's save, says that the site has lost it, and it is deleted
#   everywhere, though its disk is running. So is each save that the first goes on confirming. P1, P28, P29; docs/fleet.md, "Only one set of nodes may speak
#   for a site". WHO=bergen does it to the primary.
# Cause: crates/wan/src/links/founding.rs: a restore begins no new founding, so the two cannot be told apart, and crates/wan/src/fetch/doubt.rs answers for both.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "%s"\nspares = 1\nlink = { rate_mbit = 20, round_trip_ms = 40 }\n' bergen skarv)
who=${WHO:-skarv}; if [ $who = bergen ]; then other=skarv net=1; else other=bergen net=2; fi
head -c 5M /dev/urandom >"$T/survey"
settle; must lab stop $who-1; mkdir -p "$(data $who-2)"; must cp -a "$(data $who-1)/." "$(data $who-2)"; must lab start $who-1
must lab cut $who; must cp "$T/survey" "$(mnt $who-1)/"; sleep 3; must lab kill $who-1; must lab heal

beside "$HAWSER" lab exec $who-2 "$HAWSER" serve --data "$(data $who-2)" --mount "$(mnt $who-2)" --listen 10.42.$net.2:7400 >>"$(log $who-2)" 2>&1; spare=$!
must within 20 on $who-2 status
must save "$(mnt $who-2)/note" later; must on $other-1 wait --timeout 40
control && { kill $spare; wait $spare; }
launch $who-1
within 40 cmp "$T/survey" "$(mnt $other-1)/survey" && holds
on $other-1 conflicts | grep lost-save || untried "the save has neither arrived nor been given up"
shows "the save was given up while its node was running; that now shows: $(ls "$(mnt $who-1)" | xargs)"
