#!/bin/bash
# Harm: a note waits behind the whole backlog, though it was saved when the network was back
# Needs: a save in the seconds that gateways take to connect
# Story: The office has four minutes of backlog for the vessel. A note is saved, and a moment later the link opens.
# shellcheck source-path=SCRIPTDIR
. "$(dirname "$0")/../lib.sh"
office_and_vessel
must lab cut skarv
must lab reshape skarv --rate-mbit 0.5 --round-trip-ms 100
for number in $(seq 750); do head -c 20000 /dev/urandom >"$B/old-$number"; done
must within 60 sh -c "'$HAWSER' status --data '$(data bergen-1)' | grep 'skarv .*not connected'"
sleep 3
must save "$B/note" fresh
sleep 0.5
must lab heal
within 400 grep fresh "$S/note" || untried "the note has not arrived"
arrived=$(find "$S" -name 'old-*' | wc -l)
[ "$arrived" -lt 375 ] || shows "the note came after $arrived of 750 older files"
holds "the note came after $arrived of 750 older files"
