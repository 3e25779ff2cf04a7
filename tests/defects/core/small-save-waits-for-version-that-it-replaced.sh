#!/bin/bash
# Harm: broken promise
# Promise: P129 (a small save that is made after a link came up passes the backlog of content).
# Needs: plain use
# Story: Somebody saves 40 MB under a name by mistake, and soon saves one line over it. The vessel shows that line only after the whole of the replaced version has
#   crossed its 2 Mbit/s link, and `hawser wait` hangs as long. For a 3 GB model that is over three hours. Under another name the line takes seconds.
# Cause: From reading the code. A file has one job at a time (crates/wan/src/fetch/puller), which runs to its end so that a busy file advances (P130).
#   A newer version waits for it, however much less it would take.
. "$(dirname "$0")/../lib.sh"

up < <(topology_of bergen skarv; echo 'link = { rate_mbit = 2, round_trip_ms = 150 }')
B=$(mnt bergen-1) S=$(mnt skarv-1) name=model
! control || name=other
settle
must dd if=/dev/urandom of="$B/model" bs=1M count=40 conv=fsync
must within 30 on skarv-1 status "$S/model"
sleep 3
must save "$B/$name" corrected
within 30 grep -qx corrected "$S/$name" || shows "a save of ten bytes has not arrived in 30 s"
holds
