#!/bin/bash
# Harm: wrong answer
# Promise: P15 (committed is final)
# Needs: one restore
# Story: Oslo accepts the office while Bergen is out of reach, and is then restored from a backup that lacks a committed chart. Bergen hears of the
#   acceptance through a vessel, and hands over. The chart is tentative again while Oslo fetches it. In the control Oslo is not restored.
# Cause: crates/replica/src/office.rs, `Task::due`: the heir said that it lacked the bytes, though the former primary still answered for them.
. "$(dirname "$0")/../lib.sh"

sites bergen oslo skarv
S=$(mnt skarv-1)
must lab stop oslo; must lab snapshot oslo old; must lab start oslo
must dd if=/dev/urandom of="$S/chart" bs=1M count=2 conv=fsync
settle
waits_for() { on "$1" status --json | grep -q "\"succession\": .*$2"; }
must lab cut oslo
on bergen-1 primary hand-over oslo --yes --timeout 1 >/dev/null 2>&1
must within 30 waits_for skarv-1 oslo
must lab stop bergen; must lab heal
must within 60 waits_for oslo-1 "fetch 0 more"
must mkdir "$(mnt oslo-1)/accepted"; must within 30 test -d "$S/accepted"
must lab stop oslo
control || must lab roll-back oslo old
must lab start bergen
must within 60 waits_for skarv-1 "first commit"

must lab reshape oslo --rate-mbit 2 --round-trip-ms 50 --loss-percent 0
must lab start oslo
has_ended() { getfattr --only-values -n user.hawser.state "$S/chart" >>"$T/states"; ! waits_for skarv-1 oslo && test -e "$(mnt oslo-1)/chart"; }
within 90 has_ended || shows "the handover does not end"
! grep -q tentative "$T/states" || shows "the committed chart was tentative again"
holds
