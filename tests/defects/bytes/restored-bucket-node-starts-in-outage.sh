#!/bin/bash
# Harm: lost data
# Needs: two faults
# Story: As in bucket-node-restored-from-backup-loses-old-files.sh, but the bucket is still down when the restored node starts, as after one fire in
#   the server room. People save. Once the bucket is back, a file from before the backup gives EIO, and no restart brings it back.
# Cause: crates/content/src/remote.rs: the new packs took the numbers of the bucket's later ones, which were then never read.
# Remedy: Give this disk's packs other numbers, and take the bucket's in.
. "$(dirname "$0")/../lib.sh"

up <<END
[[site]]
name = "bergen"
bucket = true
END
M=$(mnt bergen-1) packs=$(data bergen-1)/content/packs
is_moved() { ! ls "$packs"/*.pack; }
head -c 1M /dev/urandom >"$T/hull"; head -c 8M /dev/urandom >"$T/scratch"
must cp "$T/hull" "$M/hull.dwg"; must cp "$T/scratch" "$M/scratch.tmp"
must on bergen-1 wait
within 60 is_moved || untried "nothing moved to the bucket"
must lab stop bergen; must lab snapshot bergen backup; must lab start bergen

# A month passes, in which a file that lay in the same pack is deleted and forgotten.
first=$(ls "$packs")
must on bergen-1 retention 1s --yes
must rm "$M/scratch.tmp"
for tick in $(seq 25); do
    for stub in $first; do [ -e "$packs/$stub" ] || break 2; done
    save "$M/log" "$tick"; sleep 1
done
within 60 is_moved || untried "nothing moved to the bucket"
last=$(ls "$packs" | tail -n 1)

control || must lab kill-s3
must lab roll-back bergen backup; must lab start bergen
days=0
until [[ $(ls "$packs" | tail -n 1) > $last || $days = 40 ]]; do
    days=$((days + 1))
    must save "$M/new-$days" "$(seq "$days" 9000)"
    # Each start begins a new pack, as 64 MiB of saves would.
    must lab restart bergen
done
control || must lab start-s3
must lab restart bergen

for day in $(seq $days); do
    [ "$(timeout 60 cat "$M/new-$day")" = "$(seq "$day" 9000)" ] || shows "a file that was saved in the outage is lost"
done
timeout 60 cmp "$T/hull" "$M/hull.dwg" || shows "a file from before the backup is lost"
within 60 is_moved || shows "packs no longer move to the bucket"
holds
