#!/bin/bash
# Harm: lost data
# Needs: two vessels retired, and a cut
# Story: Skarv passes a file to terna, and is lost and retired. Both offices say that they lack it. While one office is cut off, terna brings the file to
#   the other, where it is read. Terna is then retired too (or lost). Its silence was all that held the giving-up off, so the cut-off office deletes the file,
#   and that reaches the office that has it whole. P1; docs/fleet.md: "What the site had passed on before is kept, and so is what it passes to a site that has not heard yet".
# Cause: crates/tree/src/shown/abandon.rs: a retraction relies on the supplier's staying a silent member. Retiring it lets a site give up on the strength of an old `Lack`.
#   The site with the greatest id gives up, so this shows only if that is bergen: in half of the runs.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "%s"\nlink = { rate_mbit = 100, round_trip_ms = 10 }\n' bergen oslo skarv terna)
B=$(mnt bergen-1) O=$(mnt oslo-1)
head -c 3M /dev/urandom >"$T/survey"
settle; must lab cut bergen; must lab cut oslo
must cp "$T/survey" "$(mnt skarv-1)/"
heard() { on $1-1 status --json | grep -q '"incoming_files": 1'; }
must within 30 cmp "$T/survey" "$(mnt terna-1)/survey"
must lab wipe skarv; must lab reshape terna --rate-mbit 1 --round-trip-ms 10; must lab heal
must within 30 heard bergen; must within 30 heard oslo
must lab stop terna; must lab reshape terna --rate-mbit 100 --round-trip-ms 10
must on bergen-1 site retire skarv --yes --lose-history; sleep 6
must lab cut bergen; must lab start terna
must within 40 cmp "$T/survey" "$O/survey"
must lab wipe terna
if control; then must lab heal; must within 40 cmp "$T/survey" "$B/survey"; fi
must on bergen-1 site retire terna --yes; sleep 4
must lab heal; must on bergen-1 wait --timeout 60; must on oslo-1 wait --timeout 60
cmp "$T/survey" "$B/survey" && cmp "$T/survey" "$O/survey" && holds
on bergen-1 conflicts; on oslo-1 history "$O/survey"
shows "a file that was readable at oslo has been deleted everywhere"
