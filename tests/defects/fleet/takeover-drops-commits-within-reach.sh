#!/bin/bash
# Harm: broken promise
# Needs: an administrator's command
# Story: The primary is lost. Skarv has all of its commits, and oslo, which is behind, takes over while it is linked to skarv. docs/fleet.md says that oslo
#   "first adopts the longest commit log within reach", and keeps each such commit "in its place". But it begins to commit part of the way through,
#   and skarv must take the rest back. `hawser wait` at oslo exits with 0 meanwhile, without them. P24, P17.
# Cause: crates/replica/src/exchange/mod.rs, `epoch_is_due`: it waits for the peers that are linked just now. Skarv opens its links again when it hears of the
#   takeover (`is_outdated`), and if `ADOPTION_WAIT` has passed by then, oslo opens its epoch in that gap.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "%s"\nlink = { rate_mbit = 100, round_trip_ms = 20 }\n' bergen oslo skarv)
cp "$(data bergen-1)/identity" "$T/identity"
settle; must lab cut oslo
must xargs mkdir < <(head -c $((50 * ${N:-5000})) /dev/urandom | od -An -tx1 -w50 | tr -d ' ' | sed "s|^|$(mnt bergen-1)/|")
must on skarv-1 wait --site bergen --timeout 30
must lab wipe bergen; sleep 10
must lab reshape skarv --rate-mbit "${RATE:-0.1}" --round-trip-ms 600; must lab heal
is_linked() { on oslo-1 status | grep 'skarv  *connected'; }
has_all() { [ "$(ls "$(mnt oslo-1)" | wc -l)" = "${N:-5000}" ]; }
must within 40 is_linked
control && must within 90 has_all
must on oslo-1 primary take-over --authority "$T/identity" --yes --timeout 80
has_all && holds
within 10 grep -q forked "$(log skarv-1)" || untried "oslo lacks some, and there is no fork"
shows "oslo commits with $(ls "$(mnt oslo-1)" | wc -l) of ${N:-5000} committed names, and has forked from skarv, which was linked and has them all"
