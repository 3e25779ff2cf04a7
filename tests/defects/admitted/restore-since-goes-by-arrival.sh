#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: A vessel whose clock is a day slow deletes two old files, two hours apart. `hawser restore --since 1h` at the office must bring back the
#   second alone, and at sites that have since joined, been rebuilt or been reset, neither. The office's clock is wrong for a while in between. Breaks P32.
. "$(dirname "$0")/../lib.sh"

up <<TOML
adjustable_clocks = true
[[site]]
name = "bergen"
[[site]]
name = "skarv"
[[site]]
name = "oslo"
TOML
B=$(mnt bergen-1)/reports S=$(mnt skarv-1)/reports
must lab clock skarv -- -86400
must mkdir "$S"
must save "$S/first" report
must save "$S/second" report
settle
must rm "$S/first"
settle
must lab clock bergen 7200
must rm "$S/second"
settle
must lab clock bergen 0
for note in 1 2 3 4; do must save "$S/../note-$note" note; settle; done
must lab clock bergen 7200

token=$(on bergen-1 invite --site terne) || untried "no token"
must lab exec oslo-1 "$HAWSER" join --data "$T/terne" --listen 10.42.3.1:7500 --token "$token"
mkdir "$T/mnt"
beside "$HAWSER" lab exec oslo-1 "$HAWSER" serve --data "$T/terne" --mount "$T/mnt" >"$T/log" 2>&1
terne=$!
within 60 "$HAWSER" wait --data "$T/terne" --site bergen --timeout 5 || untried "the new site did not catch up"
must test -d "$T/mnt/reports"
HAWSER_DATA=$T/terne "$HAWSER" restore "$T/mnt/reports" --since 1h
found=$(ls "$T/mnt/reports")
kill $terne; wait $terne; umount -l "$T/mnt" 2>/dev/null
[ -z "$found" ] || shows "a new site brought back: $found"

must lab wipe oslo
must lab start oslo
must lab clock skarv 7200
must lab stop skarv
must "$HAWSER" reset --data "$(data skarv-1)"
must lab start skarv
for site in oslo skarv; do
    must on $site-1 wait --site bergen --timeout 60
    within 60 sh -c '"$0" status --data "$1" --json | grep -q "\"tentative_entries\": 0"' "$HAWSER" "$(data $site-1)" || untried "$site did not catch up"
    on $site-1 restore "$(mnt $site-1)/reports" --since 1h
    [ -z "$(ls "$(mnt $site-1)/reports")" ] || shows "$site began again, and brought back: $(ls "$(mnt $site-1)/reports")"
done

# Two hours are meant to have passed. A node knows that they have not, unless its machine has been started since.
must lab stop bergen-1
must rm "$(data bergen-1)/clock"
must lab start bergen-1
must on bergen-1 restore "$B" --since 1h
[ "$(ls "$B")" = second ] || shows "the office brought back: $(ls "$B")"
holds
