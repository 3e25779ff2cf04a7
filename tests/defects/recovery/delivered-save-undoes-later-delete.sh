#!/bin/bash
# Harm: wrong answer
# Needs: a reset while a site is away
# Story: A vessel's file has reached oslo, but only its name has reached bergen. Oslo is cut off, and somebody there reads the file and deletes it (EDIT=1:
#   edits it). The vessel is reset, and its set-aside disk delivers the bytes to bergen. When oslo is back, the deleted file is back too, or the edit
#   has become a conflict copy and the old content has the name. Nobody else had changed it. P20.
# Cause: crates/tree/src/shown/abandon.rs, `save_delivered`: bergen saves the bytes again as a new version of its own, which is concurrent with all that has been
#   done to the first at the site that was silent because it had them.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "%s"\nlink = { rate_mbit = 100, round_trip_ms = 10 }\n' bergen oslo skarv)
B=$(mnt bergen-1) O=$(mnt oslo-1)
head -c 3M /dev/urandom >"$T/survey"
settle; must lab reshape bergen --rate-mbit 1 --round-trip-ms 10
must cp "$T/survey" "$(mnt skarv-1)/"
heard() { on bergen-1 status "$B/survey" | grep -q -i 'incoming\|on its way'; }
must within 20 cmp "$T/survey" "$O/survey"; must within 20 heard
must lab cut oslo; must lab stop skarv
must lab reshape bergen --rate-mbit 100 --round-trip-ms 10
if [ -n "${EDIT:-}" ]; then must save "$O/survey" corrected; else must rm "$O/survey"; fi
must on skarv-1 reset; launch skarv-1
must within 60 grep -q 'has lost saves' "$(log bergen-1)"; sleep 2
if ! control; then
    old=$(echo "$(data skarv-1)"/set-aside-*)
    beside "$HAWSER" lab exec skarv-1 "$HAWSER" serve --data "$old" --mount "$T/old" --listen 10.42.3.1:7401 >"$T/old.log" 2>&1; pid=$!
    must within 60 grep -q 'delivered what' "$T/old.log"
    kill $pid; wait $pid
fi
must lab heal; must on bergen-1 wait --timeout 60
if [ -n "${EDIT:-}" ]; then [ "$(ls "$B")" = survey ] && grep -q corrected "$B/survey" && holds; else [ -z "$(ls "$B")" ] && holds; fi
on bergen-1 conflicts
shows "after oslo's change, which had seen the vessel's save, the tree has: $(cd "$B"; wc -c -- * | tr -s ' \n' ' ')"
