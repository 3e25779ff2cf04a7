#!/bin/bash
# Harm: security
# Needs: a thief
# Story: The primary has moved from bergen to oslo, and a node of bergen is stolen. It still holds the fleet's authority, which could not be
#   replaced, so `hawser site revoke` refused, and the only cure was a new fleet. Breaks P37. By the recipe in docs/fleet.md the thief must be
#   shut out, no unsent save may be lost, and handovers and takeovers must still work, also one that was under way.
. "$(dirname "$0")/../lib.sh"

sites bergen oslo:3 skarv
must lab settle
cp "$(data bergen-1)/identity" "$T/old-authority"
must on bergen-1 primary hand-over oslo --yes
must lab settle
must lab stop bergen
must lab snapshot bergen-1 stolen
must lab start bergen
must lab cut skarv
must save "$(mnt skarv-1)/unsent" "at sea"
on oslo-1 primary hand-over skarv --yes --timeout 1 >/dev/null 2>&1
is_named() { on oslo-1 status | grep -q "skarv to fetch"; }
must within 30 is_named

rekey() { lab exec "$1" "$HAWSER" rekey --data "$(data "$1")" --token "$(on oslo-1 invite --site "${1%-*}")"; }
reaches() { within 90 grep -qx "$3" "$(mnt "$1")/$2"; }

must lab stop bergen
on bergen-1 rekey --new-authority --yes >/dev/null 2>&1 && shows "a site that is not the primary has cut itself off"
must lab stop oslo
on oslo-1 rekey --new-authority --yes >"$T/said" 2>&1 || shows "the authority cannot be replaced: $(head -n 1 "$T/said")"
cp "$(data oslo-1)/identity" "$T/new-authority"
beside lab start oslo-1 >/dev/null 2>&1
for node in oslo-{2,3}; do must within 60 rekey $node; done
first=$!
beside lab start oslo-2 >/dev/null 2>&1
must lab start oslo-3
must wait $first $!
must lab heal
must lab stop skarv
must within 60 rekey skarv-1
must lab start skarv
reaches oslo-2 unsent "at sea" || shows "a save from before the new keys does not arrive"
# The heir cannot open the authority that it was sent, and so must not accept.
must on oslo-1 primary keep
must on oslo-1 wait --site skarv

must lab roll-back bergen-1 stolen
must lab start bergen
must save "$(mnt bergen-1)/forged" forged
must save "$(mnt oslo-1)/secret" secret
ON_S=20 on bergen-1 wait --site oslo --timeout 8 >/dev/null 2>&1 && shows "the thief still trades with the primary"
reaches skarv-1 secret secret || untried "the honest sites do not trade"
[ ! -e "$(mnt bergen-1)/secret" ] || shows "the thief reads a new file"
[ ! -e "$(mnt oslo-1)/forged" ] && [ ! -e "$(mnt skarv-1)/forged" ] || shows "the thief's file has come in"

# The same disk now stands for a node of bergen that was not stolen.
must lab stop bergen
must within 60 rekey bergen-1
must lab start bergen
reaches bergen-1 secret secret || shows "the former primary does not come back with new keys"

on oslo-1 primary hand-over skarv --yes --timeout 80 >/dev/null 2>&1 || shows "a site that was once sent the old authority cannot become the primary"
must on skarv-1 invite --site oslo
must save "$(mnt oslo-1)/later" later
must on oslo-1 wait
must lab kill skarv
take_over() { on bergen-1 primary take-over --authority "$T/$1" --yes --timeout 60; }
take_over old-authority 2>&1 | grep -q "has been replaced" || shows "the old authority is not refused for a takeover"
within 90 take_over new-authority || shows "the new authority cannot take over"
must on bergen-1 invite --site oslo
must save "$(mnt oslo-1)/last" last
reaches bergen-1 last last || shows "the fleet does not go on after the takeover"
holds
