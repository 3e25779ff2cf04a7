#!/bin/bash
# Harm: broken promise
# Promise: that a link's rules hold in both directions, and no content crosses a paused link (network, A metered link).
# Needs: a link with rules, and superseded nodes ashore
# Story: A vessel's link is paused. The office has a video and a deleted survey, whose entries the vessel has. The office goes on with one node by `recover`,
#   and the other two return. They have nothing unsent, yet they send both files to the vessel, through the pause. In the control they stay away.
# Cause: `take_in` (crates/wan/src/links/delivery.rs) now inherits every version that the receiver lacks, and a delivery never looks at the link's rules.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3 skarv
B=$(mnt bergen-3) S=$(mnt skarv-1)
head -c 8M /dev/urandom >"$T/video"
must on bergen-3 link skarv --pause; must lab settle
must dd if=/dev/urandom of="$B/survey" bs=1M count=8 conv=fsync
must cp "$T/video" "$B/video"; must on bergen-3 wait
must rm "$B/survey"
has_heard() { on skarv-1 history "$S/survey" | grep -q deleted; }
must within 30 has_heard
for node in bergen-1 bergen-2; do must lab cut $node; done
must on bergen-3 recover --yes
must within 60 mkdir "$B/after"; must within 60 test -d "$S/after"
must cmp "$T/video" "$B/video"
[ ! -e "$S/video" ] || untried "the pause did not hold before"

if ! control; then
    must lab pause bergen-3; must lab heal
    for node in bergen-1 bergen-2; do must lab cut $node bergen-3; done
    must lab resume bergen-3
    is_delivered() { on bergen-1 status 2>&1 | grep -q 'have been delivered'; }
    within 30 is_delivered
fi
[ -z "${V:-}" ] || { lab status; on skarv-1 link skarv; grep -ih deliver "$(log bergen-1)" "$(log bergen-2)"; }
within 3 cmp "$T/video" "$S/video" && shows "the video crossed the paused link, and the vessel stores $(du -sk "$(data skarv-1)/content/packs" | cut -f 1) kB"
holds
