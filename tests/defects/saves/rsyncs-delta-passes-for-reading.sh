#!/bin/bash
# Harm: lost data
# Promise: P4
# Needs: plain use
# Story: `rsync` puts an old list over the vessel's, sending only the differences, as it does over a network. To find those it reads the vessel's version,
#   which is then gone with no copy and no record. In the control it sends the whole file.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$S/parts" "$(seq 5000) at sea"
must save "$T/parts" "$(seq 5000) as built"
settle
how=--no-whole-file; control && how=--whole-file
must rsync $how "$T/parts" "$B/parts"
grep -rq "at sea" "$B" || on bergen-1 unread | grep -q " parts " || shows "the vessel's version has neither a copy nor a record"
holds
