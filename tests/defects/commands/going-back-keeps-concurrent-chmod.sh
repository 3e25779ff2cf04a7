#!/bin/bash
# Harm: security
# Promise: promises.md: `restore --at` undoes "bytes and attributes, names what it leaves out". P166 (opening up a file shares only its present content).
# Needs: plain use
# Story: The office opens up two private files, while the vessel saves cleaned versions of them, one with a backup. Root goes back to before all that.
#   It exits 0, and the old private bytes are back under the open mode.
# Cause: (inferred) crates/past/src/rewind.rs undoes the changes by Lamport time, which is not the order in which they were applied. Rewound::undo_save then puts
#   the last attributes of the old version (attrs_of) over those that undoing the chmod had restored.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv; B=$(mnt bergen-1) S=$(mnt skarv-1)
mkdir "$B/proj"
for name in prices wages; do must save "$B/proj/$name" secret; must chmod 600 "$B/proj/$name"; done
settle; at=$(date -u +%FT%TZ); sleep 1.2
must lab cut skarv
# Other work, so that the office's changes have the later Lamport times.
for n in $(seq 20); do must mkdir "$B/other-$n"; done
must chmod 644 "$B"/proj/*; sleep 2.5
if control; then must lab heal; settle; fi
must save "$S/proj/prices" cleaned
must mv "$S/proj/wages" "$S/proj/wages.bak"; must save "$S/proj/wages" cleaned
sleep 2.5; must lab heal; settle
on bergen-1 restore "$B/proj" --at "$at" --yes || holds "it says what it could not do"
ls -l "$B/proj"
! as 1003 grep -rs secret "$B/proj" | grep . || shows "the restore exited 0, and anybody can read the old bytes"
holds
