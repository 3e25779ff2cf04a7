#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: A committed drawing is deleted at bergen while oslo is away (or has yet to join). Bergen is to close, so it hands over to oslo, `hawser wait`
#   returns there, and bergen is retired, all as docs/fleet.md says. The drawing is in oslo's history and minutes old, but cannot be restored: only
#   bergen had its bytes. P32 and P38. Neither `retire` nor `site unsent` mentions it, and `retire` says to erase bergen's disks.
# Cause: crates/replica/src/office.rs, `Task::due`: an heir fetches only what is shown (`owed_files`), and nothing copies history before a retirement.
. "$(dirname "$0")/../lib.sh"

sites bergen oslo
B=$(mnt bergen-1) O=$(mnt oslo-1)
settle; must lab cut oslo
head -c 1M /dev/urandom >"$T/hull.dwg"; must cp "$T/hull.dwg" "$B/"; sleep 3
must rm "$B/hull.dwg"; sleep 3
must lab heal; settle
must on bergen-1 primary hand-over oslo --yes --timeout 60
must on oslo-1 wait --timeout 30; must on oslo-1 wait --site bergen --timeout 30
control || must on oslo-1 site retire bergen --yes
sleep 3
on oslo-1 restore "$O/hull.dwg" && cmp "$T/hull.dwg" "$O/hull.dwg" && holds
shows "a drawing that was committed, and deleted a minute ago, cannot be restored"
