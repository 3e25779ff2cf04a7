#!/bin/bash
# Harm: lost data
# Needs: one fault
# Story: A site keeps its content in a bucket, and its node's disk is backed up. Later, compaction copies an old drawing out of a pack that is mostly waste,
#   and deletes that from the bucket at once, while the new pack stays on the disk for `--bucket-after` (10 minutes). The disk is lost then, and restored
#   from the backup. The drawing, saved before the backup and never changed, gives EIO. docs/site.md, "Disks": only later saves are lost.
# Cause: crates/content/src/reclaim.rs, at `packs.delete(pack)`: a pack leaves the bucket when its live blobs are durable on the local disk alone.
. "$(dirname "$0")/../lib.sh"

up <<END
[[site]]
name = "bergen"
bucket = true
serve_args = ["--bucket-after", "10m"]
END
M=$(mnt bergen-1) packs=$(data bergen-1)/content/packs
is_moved() { ! ls "$packs"/*.pack; }
head -c 1M /dev/urandom >"$T/hull"; head -c 8M /dev/urandom >"$T/scratch"
must cp "$T/hull" "$M/hull.dwg"; must cp "$T/scratch" "$M/scratch.tmp"
must on bergen-1 wait
# A restart closes the pack, as ten minutes would.
must lab restart bergen; within 30 is_moved || untried "nothing moved to the bucket"
must lab stop bergen; must lab snapshot bergen backup; must lab start bergen

# A month passes, in which a file that lay in the same pack is deleted and forgotten.
first=$(ls "$packs" | head -n 1)
must on bergen-1 retention 1s --yes
must rm "$M/scratch.tmp"
for tick in $(seq 40); do [ -e "$packs/$first" ] || break; save "$M/log" "$tick"; sleep 1; done
[ -e "$packs/$first" ] && echo "the old pack is still there"
must cmp "$T/hull" "$M/hull.dwg"
control && { must lab restart bergen; must within 30 is_moved; }

must lab roll-back bergen backup; must lab start bergen
within 10 timeout 10 cmp "$T/hull" "$M/hull.dwg" && holds
shows "a file from before the backup is lost after the restore: $(cmp "$T/hull" "$M/hull.dwg" 2>&1)"
