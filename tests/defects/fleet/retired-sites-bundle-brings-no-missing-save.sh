#!/bin/bash
# Harm: lost data
# Needs: a lost vessel, and a bundle that comes after its retirement
# Story: A vessel posts a bundle, and sinks when only word of its survey has crossed the link. It is retired, and the survey is missing. The record says
#   that a bundle brings it back. So the bundle must, while a save that the fleet never heard of stays out. P1, P37.
# Cause: crates/bundle/src/apply.rs stopped reading at the first batch of a retired site.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "%s"\nlink = { rate_mbit = 100, round_trip_ms = 10 }\n' bergen skarv)
B=$(mnt bergen-1) S=$(mnt skarv-1)
head -c 8M /dev/urandom >"$T/survey"
heard() { on bergen-1 status --json | grep -q '"incoming_files": 1'; }
is_recorded() { on bergen-1 conflicts | grep -q lost-save; }
settle; must lab reshape skarv --rate-mbit 0.3 --round-trip-ms 10
must cp "$T/survey" "$S/"; must within 60 heard
must lab cut skarv; must save "$S/later" unheard; sleep 3
must on skarv-1 bundle export --for bergen "$T/bundle"
must lab kill skarv
must on bergen-1 site retire skarv --yes --lose-history; must within 60 is_recorded

on bergen-1 bundle apply "$T/bundle" && shows "a retired site's bundle was not refused"
within 20 cmp "$T/survey" "$B/survey" || shows "the bundle has the missing survey, and it is not back"
[ -e "$B/later" ] && shows "a retired site's save was taken in"
is_recorded && shows "the survey is back, and still listed as lost"
holds
