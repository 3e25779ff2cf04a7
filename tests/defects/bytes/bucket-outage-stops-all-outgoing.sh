#!/bin/bash
# Harm: hang
# Needs: one fault
# Story: The office's S3 cluster is down when a vessel comes back, and asks for some files that have moved there. From then on nothing reaches the vessel,
#   not even new files that are on the office's disk. docs/operations.md, "Content in an S3 cluster": only "whatever needs bytes from the bucket waits".
# Cause: crates/wan/src/fetch/supply.rs, `supply`: one thread answers all of a link's asks in turn, and its store waits for the bucket.
# Remedy: a store that does not wait. The asker tries again later. The other half of bucket-outage-stops-all-incoming.
. "$(dirname "$0")/../lib.sh"

up <<END
[[site]]
name = "bergen"
bucket = true
[[site]]
name = "skarv"
END
B=$(mnt bergen-1) S=$(mnt skarv-1)
must lab settle
must lab cut skarv
mkdir "$T/files"
for file in old-large:3M old-small:2K new-large:3M new-small:2K; do head -c "${file#*:}" /dev/urandom >"$T/files/${file%:*}"; done
must cp "$T"/files/old-* "$B"
within 60 sh -c "! ls '$(data bergen-1)'/content/packs/*.pack" || untried "nothing moved to the bucket"
must lab restart bergen

control || must lab kill-s3
must save "$B/empty" ""
must lab heal
within 60 sh -c "'$HAWSER' status --data '$(data skarv-1)' '$S/old-large'" || untried "the vessel did not hear of the old files"
sleep 3
must cp "$T"/files/new-* "$B"
has() { local file; for file in "$@"; do timeout 5 cmp "$T/files/$file" "$S/$file" || return 1; done; }
within 60 has new-large new-small; hangs=$?
control || must lab start-s3
within 180 has old-large old-small new-large new-small || shows "the files did not arrive once the bucket was back"
[ $hangs = 0 ] || shows "new files did not reach the vessel in 60 s while the office's bucket was down"
holds
