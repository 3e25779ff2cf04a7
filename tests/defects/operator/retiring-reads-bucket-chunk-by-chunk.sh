#!/bin/bash
# Harm: a retirement takes weeks, and a restore or a repeated import hours
# Promise: fleet.md: `retire` reads all that the primary stores, also in a bucket, and "that takes as long as `hawser verify`".
# Needs: plain use, with a bucket that takes 30 ms to answer
# Story: The primary has 24 MB in a bucket. `verify` reads them in under a second. `site retire` takes tens of seconds, at under 1 MB/s.
#   `restore --version` of the one file is as slow, and so is an `import` of small files that are there already. In the control there is no bucket.
# Cause: crates/content/src/damage.rs, `find_all_damage_in`, asks the bucket for one chunk at a time, and waits for each.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
# shellcheck source=tests/defects/operator/loopback.bash
. "$(dirname "$0")/../operator/loopback.bash"

export AWS_ACCESS_KEY_ID=mock AWS_SECRET_ACCESS_KEY=mock
unset AWS_SESSION_TOKEN
beside python3 "$MOCKS/../public/s3.py" "$T/s3" 9000 >"$T/s3.log" 2>&1
must within 20 grep -q ready "$T/s3.log"
control && BUCKET=()
found bergen-1 --listen 127.0.0.1:7400; must serve bergen-1 "${BUCKET[@]}"
admit skarv-1 bergen-1 --listen 127.0.0.1:7401; must serve skarv-1
must dd if=/dev/urandom of="$(mnt bergen-1)/model" bs=1M count=24 conv=fsync
control || offloaded bergen-1
stop bergen-1
echo 0.03 >"$T/s3/slow-range"
must serve bergen-1 "${BUCKET[@]}"
must on bergen-1 wait --site skarv

began=$SECONDS
must on bergen-1 verify
verify=$((SECONDS - began)) began=$SECONDS
ON_S=120 must on bergen-1 site retire skarv --yes
retire=$((SECONDS - began))
[ $retire -le $((3 * verify + 12)) ] || shows "of 24 MB, verify took $verify s and the retirement $retire s"
holds
