#!/bin/bash
# Harm: lost data
# Promise: `committed` means that the primary has the bytes. P38. content.md: "Before a version from another site is shown, or called committed, the blobs of it that were here already are read."
# Needs: a bucket that has lost the object of a deleted file
# Story: The primary's bucket loses an object that only a deleted survey needs. A vessel then saves the same bytes as a new file. None cross the link, yet `wait`
#   exits 0 and the file is "committed (safe at the primary site)". Once the vessel has left, it gives EIO ashore. The control loses no object.
# Cause: crates/site/src/bytes/pull.rs, `vouch`, relies on `Store::find_damage_in`, which calls whatever is in a bucket sound without reading it.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
# shellcheck source=tests/defects/operator/loopback.bash
. "$(dirname "$0")/../operator/loopback.bash"

s3 bergen-1
found bergen-1 --listen 127.0.0.1:7400; must serve bergen-1 "${BUCKET[@]}"
head -c 1M /dev/urandom >"$T/survey"
must cp "$T/survey" "$(mnt bergen-1)/old"; offloaded bergen-1
must rm "$(mnt bergen-1)/old"; must on bergen-1 wait
admit skarv-1 bergen-1 --listen 127.0.0.1:7401; must serve skarv-1; must on skarv-1 wait
stop bergen-1
control || must find "$T/s3/objects" -type f -size +500k -delete
must serve bergen-1 "${BUCKET[@]}"

must cp "$T/survey" "$(mnt skarv-1)/survey"
must on skarv-1 wait
said=$(on skarv-1 status "$(mnt skarv-1)/survey")
stop skarv-1
reads "$T/survey" "$(mnt bergen-1)/survey" || shows "the vessel was told '$said', and the primary has never had its bytes"
holds
