#!/bin/bash
# Harm: wrong answer
# Promise: P10 (no missing name); conflicts.md ("until all of a version's bytes have arrived, your site shows the previous version").
# Needs: two edits at once, and a site that gets the bytes before the primary does
# Story: Tromso and Oslo both edit hull.dwg. Tromso's large version is first and keeps the name, and Oslo's is the copy. Oslo has both, and renames the copy,
#   as the manual suggests. Nobody has moved or deleted hull.dwg. But at Bergen, which still lacks Tromso's bytes, the name is gone until they land.
#   In the control the copy keeps its name.
# Cause: crates/tree/src/shown/record.rs, `has_left_regardless`: renaming a copy leaves no keeper on the original, so Oslo "shows no sign" of having had it.
#   The simulator's `LateBytes` excuses the same case (`is_third_sites_doing`).
# Remedy: let the rename of a copy say that its author had the original.
. "$(dirname "$0")/../lib.sh"

up < <(topology_of bergen; echo 'link = { rate_mbit = 2, round_trip_ms = 100 }'; topology_of oslo tromso)
B=$(mnt bergen-1) O=$(mnt oslo-1) R=$(mnt tromso-1)
must save "$B/hull.dwg" first
settle; must lab cut oslo
must save "$O/hull.dwg" "by oslo"
must dd if=/dev/urandom of="$R/hull.dwg" bs=1M count=30 conv=fsync
heard() { on bergen-1 status --json | grep -q '"incoming_files": 1'; }
must within 30 heard
must lab heal
must within 60 cmp "$R/hull.dwg" "$O/hull.dwg"
must within 30 grep -rq "by oslo" "$B"
must test -e "$B/hull.dwg"
control || must mv "$O"/*conflict* "$O/hull-oslo.dwg"
sleep 3; must mkdir "$O/end"; must within 30 test -d "$B/end"
must test -e "$O/hull.dwg"
within 5 test -e "$B/hull.dwg" || shows "nobody moved or deleted hull.dwg, and bergen has only: $(cd "$B" && echo *)"
holds
