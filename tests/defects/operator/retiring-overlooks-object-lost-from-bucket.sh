#!/bin/bash
# Harm: lost data
# Promise: P38 (retiring a site after `wait`, and keeping content in a bucket, lose nothing), P134.
# Needs: a bucket that loses one object
# Story: As in retiring-overlooks-unnoticed-damage, but the primary keeps its content in a bucket, which has lost an object. The vessel is connected, and has
#   the only sound copy. `wait --site` and `site retire` both exit 0 without fetching it, and the survey gives EIO for good. The control loses no object.
# Cause: crates/wan/src/fetch/inherit.rs, `is_sound`, reads nothing that is in a bucket, as fleet.md admits. A listing would show the loss. `node remove` does read there.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
# shellcheck source=tests/defects/operator/loopback.bash
. "$(dirname "$0")/../operator/loopback.bash"

MOCKS=$MOCKS/../operator
s3 bergen-1
found bergen-1 --listen 127.0.0.1:7400; must serve bergen-1 "${BUCKET[@]}"
admit skarv-1 bergen-1 --listen 127.0.0.1:7401; must serve skarv-1
head -c 1M /dev/urandom >"$T/survey"
must cp "$T/survey" "$(mnt skarv-1)/survey"
offloaded bergen-1
stop bergen-1
control || must rm "$(find "$T/s3/objects" -type f -printf '%s %p\n' | sort -n | tail -n 1 | cut -d ' ' -f 2-)"
must serve bergen-1 "${BUCKET[@]}"

must on bergen-1 wait --site skarv
on bergen-1 site retire skarv --yes >/dev/null 2>&1 || holds "the retirement is refused"
stop skarv-1
reads "$T/survey" "$(mnt bergen-1)/survey" || shows "the only sound copy went with the vessel, which was connected"
holds
