#!/bin/bash
# Harm: wrong answer: after `restore --at` a name has other bytes than it had at that time, and the command exits 0. Nothing is lost.
# Promise: history.md: `--at` puts a directory back as it was: "names, places, bytes".
# Needs: one cut, two sites.
# Story: both sites make `plan`, so one becomes a conflict copy. Later somebody saves the copy, and then both are deleted. Going back to
#   before that save gives the name to the copy, and makes a copy of what had the name. The control leaves the save out.
# Cause: likely past/src/route/planner.rs, Rewind::rank, which goes by the claim of each line's present head, not of its version then.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must mkdir "$B/p"; settle
must lab cut skarv
must save "$S/p/plan" vessel; must save "$B/p/plan" office
sleep 2.5
must lab heal skarv; settle
copies=("$B"/p/plan\ *)
[ -f "${copies[0]}" ] || untried "there is no conflict copy"
had=$(cat "$B/p/plan") moment=$(date -u +%FT%TZ)
sleep 1.2
control || must save "${copies[0]}" later
settle
must rm "$B/p/plan"; settle
must rm "$B"/p/plan*; settle
must env -C "$B" timeout 60 "$HAWSER" restore p --at "$moment" --yes
grep -r '' "$B/p"
[ "$(cat "$B/p/plan")" = "$had" ] || shows "plan said \"$had\" at that time, and now says \"$(cat "$B/p/plan")\""
holds
