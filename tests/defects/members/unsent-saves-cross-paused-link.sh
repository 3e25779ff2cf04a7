#!/bin/bash
# Harm: broken promise
# Promise: that no content crosses a paused link, and that a cap bounds its rate (network, A metered link).
# Needs: a link with rules, and superseded nodes
# Story: Two of a vessel's servers are given up with an unsent video, and the site goes on with the third. The link is paused, and has a cap. The two come back,
#   and reach only the office. They sent the video through the pause. Once that is lifted the video must arrive, and no sooner than the cap allows.
# Cause: `take_in` (crates/wan/src/links/delivery.rs) looked at the pause only after the unsent saves, and never at a cap.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv:3
B=$(mnt bergen-1) S=$(mnt skarv-1)
must lab settle
must lab cut skarv-3
must lab cut skarv bergen
head -c 3M /dev/urandom >"$T/video"
must dd if="$T/video" of="$S/video" bs=1M conv=fsync
must on bergen-1 link skarv --pause --cap '250 kB/s'
must lab pause skarv-1; must lab pause skarv-2
must lab heal
for node in skarv-1 skarv-2; do must lab cut $node skarv-3; done
must within 60 on skarv-3 recover --yes
must within 60 mkdir "$(mnt skarv-3)/after"; must within 60 test -d "$B/after"
must lab resume skarv-1; must lab resume skarv-2

has_ended() { [ -e "$B/video" ] || on skarv-1 status 2>&1 | grep -q 'a pause lets no content cross'; }
must within 90 has_ended
[ ! -e "$B/video" ] || shows "the video crossed the paused link"
began=$SECONDS
must on bergen-1 link skarv --resume
within 120 cmp "$T/video" "$B/video" || shows "the video does not come after the pause"
[ $((SECONDS - began)) -ge 11 ] || shows "3 MiB crossed in $((SECONDS - began)) s, under a cap of 250 kB/s"
holds
