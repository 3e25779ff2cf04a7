#!/bin/bash
# Harm: wrong answer
# Promise: P17 (after `hawser wait`, a site's work shows here), P33 (sites keep sharing while another is away), P20 (what was deleted stays gone).
# Needs: one cut
# Story: Oslo saves photos.zip, and every site gets it. A vessel adds to it, and sails before the bytes have left. Oslo then deletes an unrelated folder of
#   withdrawn drawings. At Bergen `hawser wait --site oslo` succeeds, but the drawings stay, as `committed`, for as long as the vessel is away.
#   In the control the vessel saves an archive of its own.
# Cause: a fix of git-gc-takes-vessels-own-commits, which was undone. The next one must pass this too.
# Remedy: let a delete wait only for a version that its own user saved, and have a wait count the files that are kept.
. "$(dirname "$0")/../lib.sh"

up < <(topology_of bergen oslo skarv; echo 'link = { rate_mbit = 2, round_trip_ms = 100 }')
B=$(mnt bergen-1) O=$(mnt oslo-1) S=$(mnt skarv-1)
must mkdir "$O/withdrawn"
must dd if=/dev/urandom of="$O/withdrawn/hull.dwg" bs=50k count=1 conv=fsync
must dd if=/dev/urandom of="$O/photos.zip" bs=300k count=1 conv=fsync
settle
must dd if=/dev/urandom of="$S/photos$(control && echo -aboard).zip" bs=1M count=20 oflag=append conv=notrunc,fsync
heard() { on bergen-1 status --json | grep -q '"incoming_files": 1'; }
must within 30 heard
must lab cut skarv

must rm -r "$O/withdrawn"
on bergen-1 wait --site oslo --timeout 30 || shows "with both offices linked, the wait for oslo does not return"
within 15 test ! -e "$B/withdrawn" && holds
shows "15 s after the wait for oslo succeeded, bergen shows the deleted drawing as $(getfattr --absolute-names --only-values -n user.hawser.state "$B/withdrawn/hull.dwg")"
