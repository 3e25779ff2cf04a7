#!/bin/bash
# Harm: wrong answer, and lost data once the source is thrown away
# Needs: a bucket that loses one object
# Story: As import-over-lost-pack-mends-nothing, but it is the bucket that loses the bytes, while the node runs. In the control nothing is lost.
# Cause: crates/import/src/mending.rs took whatever is in a bucket for sound.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
# shellcheck source=tests/defects/operator/loopback.bash
. "$(dirname "$0")/../operator/loopback.bash"

s3 bergen-1
found bergen-1 --listen 127.0.0.1:7400; must serve bergen-1 "${BUCKET[@]}"
must mkdir "$T/old"
for size in 20K 3M; do head -c $size /dev/urandom >"$T/old/$size"; done
must on bergen-1 import "$T/old" --to archive; offloaded bergen-1
control || must find "$T/s3/objects" -type f -name '*.pack' -delete

must on bergen-1 import "$T/old" --to archive
for size in 20K 3M; do
    reads "$T/old/$size" "$(mnt bergen-1)/archive/$size" || shows "the import exited 0, and $size cannot be read"
done
holds
