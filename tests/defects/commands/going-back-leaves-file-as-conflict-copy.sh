#!/bin/bash
# Harm: wrong answer
# Promise: promises.md: `restore --at` "undoes names, places, bytes and attributes, names what it leaves out".
# Needs: plain use
# Story: The office moves `draft` over `hull`, while the vessel saves `hull` with a backup. Root goes back to before both. It exits 0 and names nothing,
#   but there is no `hull`: its bytes are in `hull (conflict from skarv …)`.
# Cause: crates/past/src/route/planner.rs, name_for, lets a file whose place is unchanged keep the name that it shows now, also if it has become a copy since.
#   A copy does not jump into the name that the other then leaves.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv; B=$(mnt bergen-1) S=$(mnt skarv-1)
mkdir "$B/proj"; must save "$B/proj/hull" lines; must save "$B/proj/draft" sketch
settle; at=$(date -u +%FT%TZ); sleep 1.2
control || must lab cut skarv
must mv "$S/proj/hull" "$S/proj/hull.bak"; must save "$S/proj/hull" faired
if control; then settle; else sleep 2.5; fi
must mv "$B/proj/draft" "$B/proj/hull"
sleep 2.5; must lab heal; settle
on bergen-1 restore "$B/proj" --at "$at" --yes || holds "it says what it could not do"
ls "$B/proj"
grep -qx lines "$B/proj/hull" || shows "the restore exited 0, and there is no hull"
holds
