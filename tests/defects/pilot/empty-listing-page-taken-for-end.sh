#!/bin/bash
# Harm: broken promise
# Needs: one fault
# Story: A node that keeps its content in a bucket is restored from a backup. Compaction has since moved an old file to a later pack. The bucket
#   begins its listing with a page that has no keys and says that more follow, as S3 may. The node never learns of the later pack, and the
#   file, which is `committed` and whole in the bucket, gives EIO. docs/content.md: "a disk from a backup finds the packs that were written since".
# Cause: crates/bucket/src/lib.rs, `list`, stops at `found.is_empty()` although `IsTruncated` is true. It pages by `start-after`, for
#   which an empty page gives it no key.
# Remedy: follow `NextContinuationToken` until `IsTruncated` is false.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/loopback.bash"

s3 bergen-1
found bergen-1 --listen 127.0.0.1:7400; must serve bergen-1 "${BUCKET[@]:0:2}"
M=$(mnt bergen-1) D=$(data bergen-1)
# Both files go into one pack, which moves to the bucket after the restart.
head -c 1M /dev/urandom >"$T/hull"; head -c 8M /dev/urandom >"$T/scratch"
must cp "$T/hull" "$M/hull.dwg"; must cp "$T/scratch" "$M/scratch.tmp"; must on bergen-1 wait
stop bergen-1; must serve bergen-1 "${BUCKET[@]}"; offloaded bergen-1
stop bergen-1; must cp -a "$D" "$T/backup"; must serve bergen-1 "${BUCKET[@]}"

# A month passes, in which the larger file is deleted and forgotten.
pack=$(find "$T/s3/objects" -type f -printf '%s %p\n' | sort -n | tail -n 1 | cut -d ' ' -f 2-)
must on bergen-1 retention 1s --yes; must rm "$M/scratch.tmp"
is_compacted() { save "$M/log" "$SECONDS"; sleep 1; [ ! -e "$pack" ]; }
within 90 is_compacted || untried "the first pack was not compacted"
offloaded bergen-1; must reads "$T/hull" "$M/hull.dwg"

stop bergen-1; must rm -r "$D"; must cp -a "$T/backup" "$D"
control || touch "$T/s3/empty-page"
serve bergen-1 "${BUCKET[@]}" || shows "the restored node does not serve"
within 20 reads "$T/hull" "$M/hull.dwg" && holds "the old file can be read"
on bergen-1 status hull.dwg; reads "$T/hull" "$M/hull.dwg"
shows "a file from before the backup cannot be read, though the bucket has it"
