#!/bin/bash
# Harm: a satellite bill that nobody can explain or limit
# Needs: a vessel on a metered link
# Story: from shore, an administrator pauses a vessel's link, has a folder go first and videos wait for port, and sets a budget and a cap
#   for the daytime. Each holds in both directions. What waits shows as incoming and arrives later, and the ledger outlasts a restart and the gateway.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
up < <(echo "adjustable_clocks = true"; topology_of bergen oslo:3 skarv)
B=$(mnt bergen-1) O=$(mnt oslo-1) S=$(mnt skarv-1)
says() { local test=$1; shift; "$@" --json >"$T/said" && python3 -c "import json, sys; s = json.load(sys.stdin); sys.exit(not ($test))" <"$T/said"; }
expect() { within 120 says "$@" || shows "not $1: $(cat "$T/said")"; }
fill() { must as "$1" dd if=/dev/urandom of="$2" bs=1MB count="$3" iflag=fullblock conv=fsync; }
rule() { on bergen-1 link skarv "$@" >"$T/said" 2>&1 || shows "link $* failed: $(cat "$T/said")"; }
fails_with() { local words=$1; shift; if "$@" >"$T/said" 2>&1 || ! grep -q "$words" "$T/said"; then shows "$* did not say $words: $(cat "$T/said")"; fi; }
arrives() { for name; do for at in "$B" "$O"; do within 120 cmp "$at/$name" "$S/$name" || shows "$name has not arrived"; done; done; }
waits() {
    for name; do for node in bergen-1 skarv-1; do expect "True" on "$node" status "$name"; done; done
    sleep 6
    for name; do [ ! -e "$S/$name" ] || { [ ! -e "$B/$name" ] && [ ! -e "$O/$name" ]; } || shows "$name has crossed"; done
}
# aboard_it_is MONTHS HOUR: on the 15th of the month that is so many from now.
aboard_it_is() { must lab clock skarv $(($(date -ud "$(date -u +%Y-%m-15) $2:00 UTC + $1 months" +%s) - $(date +%s))); }

aboard_it_is 1 12
must mkdir -m 777 "$B"/{charts,plans,plans/h-204,scans}
settle
fails_with "expected a rate" on bergen-1 link skarv --pause --cap "2 MB"
fails_with "chart: " on bergen-1 link skarv --pause --first chart
fails_with "no site called" on bergen-1 link skarf --pause
fails_with "only the primary" on oslo-1 link skarv --pause
expect "not s['paused'] and s['answered']" on bergen-1 link skarv

rule --pause --first "$B/charts" --cap "8 Mbit/s"
for number in 1 2 3 4; do fill 7001 "$B/plans/h-204/$number" 1; done
fill 7001 "$B/charts/coast" 2
fill 7002 "$S/scans/deck" 1
waits plans/h-204/1 charts/coast scans/deck
expect "s['incoming_files'] == 5 and 'the link of skarv is paused' in str(s['obstacles'])" on skarv-1 status
rule --resume
arrives plans/h-204/{1..4} charts/coast scans/deck
[ -n "$(find "$S/plans" -type f -newercc "$S/charts/coast")" ] || shows "the folder that goes first came last"
# A piece may cross twice, as when both offices ask for it. So this asks for half of each, and nothing the other way.
parts="{it['name']: (it['sent_bytes'], it['received_bytes']) for it in s['months'][0]['folders'] + s['months'][0]['users']}"
due="{'plans/h-204': (0, 4e6), 'charts': (0, 2e6), 'scans': (1e6, 0), 'user 7001': (0, 6e6), 'user 7002': (1e6, 0)}"
carried="s['months'] and all(due / 2 <= got <= due * 4 for name, both in $due.items() for due, got in zip(both, $parts.get(name, (0, 0))))"
for node in 1 2 3; do expect "s['answered'] and s['months']" on "oslo-$node" link oslo; done
expect "$carried" on bergen-1 link skarv
must lab stop skarv
expect "not s['answered'] and $carried" on bergen-1 link skarv --cap none --wait '*.mp4' --wait scans
must lab start skarv
expect "s['waiting'] and $carried" on skarv-1 link skarv

fill 7001 "$B/plans/Launch.MP4" 1
fill 7001 "$B/plans/needed.mp4" 1
fill 7002 "$S/scans/hold" 1
fill 7002 "$S/plans/log" 1
arrives plans/log
waits plans/Launch.MP4 plans/needed.mp4 scans/hold
on skarv-1 fetch plans/needed.mp4 || shows "a file that waits cannot be fetched"
must on skarv-1 link skarv --unmetered
arrives plans/Launch.MP4 scans/hold

aboard_it_is 2 12
rule --metered --budget "2 MB"
expect "s['budget_bytes']" on skarv-1 link skarv
fill 7001 "$B/plans/model" 12
expect "'has used up' in str(s['obstacles'])" on bergen-1 status
fill 7002 "$S/plans/report" 1
waits plans/model plans/report
expect "len(s['months']) >= 2 and 2e6 <= s['months'][0]['metered_bytes'] < 12e6" on bergen-1 link skarv
aboard_it_is 3 12
expect "len(s['months']) >= 3 and s['months'][1]['metered_bytes'] >= 2e6 and s['months'][0]['folders']" on bergen-1 link skarv
rule --budget none
arrives plans/model plans/report

rule --cap 08:00-18:00=64kbit
expect "s['caps']" on skarv-1 link skarv
fill 7001 "$B/plans/by-night" 4
fill 7002 "$S/plans/from-aboard" 4
waits plans/by-night plans/from-aboard
aboard_it_is 3 20
arrives plans/by-night plans/from-aboard
settle
on bergen-1 link skarv | grep -q '64 kbit/s from 08:00 to 18:00 UTC' || shows "the cap is not shown"

must on oslo-1 link oslo --pause
gateway=$(lab leader oslo)
heir=oslo-$((${gateway#oslo-} % 3 + 1))
must lab kill "$gateway"
expect "s['answered'] and s['paused'] and sum(it['metered_bytes'] for it in s['months']) >= 6e6" on "$heir" link oslo
expect "s['answered'] and s['paused']" on bergen-1 link oslo
fill 7001 "$B/plans/for-oslo" 1
expect "s['incoming_files'] == 1 and 'the link of oslo is paused' in str(s['obstacles'])" on "$heir" status
must on bergen-1 link oslo --resume
within 120 cmp "$B/plans/for-oslo" "$(mnt "$heir")/plans/for-oslo" || shows "nothing arrives through the new gateway"
holds
