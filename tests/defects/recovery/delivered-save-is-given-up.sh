#!/bin/bash
# Harm: lost data
# Needs: a reset while the primary is away
# Story: A vessel has announced a file, and is reset while the primary is cut off. It and oslo say that they lack the bytes. The set-aside disk is then served,
#   delivers them to oslo, and says so. The primary returns, says that it lacks them too, and the save is given up with a `lost-save` record and deleted
#   everywhere, although oslo has it whole and is sending it. P1, P28; docs/fleet.md, "A site that has been superseded".
# Cause: crates/tree/src/shown/abandon.rs: a `Lack` is never taken back when the bytes arrive after all, so `duty` finds that all have spoken.
#   The site with the greatest id then gives up. If that is the one that has the bytes, nothing happens.
. "$(dirname "$0")/../lib.sh"

office=${OFFICE:-oslo}
up < <(printf '[[site]]\nname = "%s"\nlink = { rate_mbit = 2, round_trip_ms = 100 }\n' bergen $office skarv)
B=$(mnt bergen-1) O=$(mnt $office-1)
head -c 3M /dev/urandom >"$T/survey"
settle; must cp "$T/survey" "$(mnt skarv-1)/"
heard() { on $1-1 status "$(mnt $1-1)/survey" | grep -q -i 'incoming\|on its way'; }
must within 20 heard $office; must within 20 heard bergen
must lab cut bergen; must lab stop skarv
must lab reshape $office --rate-mbit 100 --round-trip-ms 10; must lab reshape skarv --rate-mbit 100 --round-trip-ms 10
must on skarv-1 reset; launch skarv-1
must within 60 grep -q 'has lost saves' "$(log $office-1)"; sleep 2

old=$(echo "$(data skarv-1)"/set-aside-*)
beside "$HAWSER" lab exec skarv-1 "$HAWSER" serve --data "$old" --mount "$T/old" --listen 10.42.3.1:7401 >"$T/old.log" 2>&1; pid=$!
must within 60 grep -q 'delivered what' "$T/old.log"
"$HAWSER" status --data "$old" | grep ALARM
must cmp "$T/survey" "$O/survey"
kill $pid; wait $pid; rm -rf "$old"
control && must lab reshape bergen --rate-mbit 1000 --round-trip-ms 1
must lab heal
on bergen-1 wait --timeout 60; sleep 3
cmp "$T/survey" "$B/survey" && cmp "$T/survey" "$O/survey" && holds
on bergen-1 conflicts
shows "a save that had been delivered, and was readable at $office, has been given up"
