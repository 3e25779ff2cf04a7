#!/bin/bash
# Regression: yes. add2bfc0 has undone a part of the fix for retiring-overlooks-object-lost-from-bucket.
# Harm: lost data
# Promise: P38, P134; fleet.md: "`retire` first reads all that the primary stores, also in a bucket", and refuses an absent site that may have the last sound copy of a file.
# Needs: a bucket that alters one object
# Story: A vessel has the only sound copy of a committed survey, since the primary's bucket has spoilt it unnoticed. The vessel is away, and one other file of its
#   is still incoming. `site retire` does not read the bucket, and exits 0. The survey gives EIO for good. In the control nothing is incoming, and it refuses.
# Cause: crates/wan/src/fetch/inherit.rs scrubs the bucket in `fill_gaps`. `inherit` never gets there if it has first asked an absent site for any incoming or
#   missing version. `has_sole_history` then relies on `find_damage_in`, which reads nothing that is in a bucket.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
# shellcheck source=tests/defects/operator/loopback.bash
. "$(dirname "$0")/../operator/loopback.bash"

s3 bergen-1
found bergen-1 --listen 127.0.0.1:7400; must serve bergen-1 "${BUCKET[@]}"
admit skarv-1 bergen-1 --listen 127.0.0.1:7401; must serve skarv-1
head -c 1M /dev/urandom >"$T/survey"
must cp "$T/survey" "$(mnt skarv-1)/survey"
offloaded bergen-1
must on bergen-1 link skarv --pause; must on skarv-1 wait
is_incoming() { on bergen-1 status --json "$(mnt bergen-1)/film" | grep -q '"shown": false'; }
control || { must dd if=/dev/urandom of="$(mnt skarv-1)/film" bs=1M count=1 conv=fsync; must within 30 is_incoming; }
stop skarv-1; stop bergen-1
must dd if=/dev/zero of="$(find "$T/s3/objects" -type f -size +500k)" bs=4096 seek=100 count=1 conv=notrunc
must serve bergen-1 "${BUCKET[@]}"

on bergen-1 site retire skarv --yes >"$T/said" 2>&1 || holds "the retirement is refused"
reads "$T/survey" "$(mnt bergen-1)/survey" || shows "the only sound copy went with the vessel, and the command said: $(tail -n 1 "$T/said")"
holds
